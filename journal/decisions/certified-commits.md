# Certified commits and suspended timers

## Problem

Two faulty replicas stopped the network for good. They sent two honest replicas nothing, and one evicted each of its
commit votes from the others' vote logs after it had been counted. No certificate formed, so the two never executed,
checkpoints stopped, and the run-ahead bound suspended every timer. On real processes with default settings and
20,000 transfers/s, the lie `evict_commit_votes` stopped release 0.1.0 after 18 s, with no view change and 977,475
calls unanswered. The same run now has a commit gap of 935 ms, two view changes and no unanswered call.

The earlier [review](protocol-review.md) had checked that commits on unverified votes are safe, but not that they are live.

## Commits

| Option | Verdict |
|---|---|
| Raise the commit target on f+1 checkpoint votes | Not built: it leaves both causes |
| Copy the q votes at the quorum, and verify them later | Not built: a signature may still be invalid |
| Verify each vote on arrival, and never the replica's own | Not built: it could save 0.1 ms, but gives up batches. [Later built and removed](steady-state-cost.md) |
| **Verify the highest quorum once per batch of inputs, then commit** | Kept |

A certificate takes 51, 87, 164 and 223 µs with 4, 7, 13 and 31 replicas (medians, AVX-512 IFMA). With seven that is
0.15% of the 57 ms of a transfer, and at 600 blocks a second 5% of a core per replica.

The release and the release with only this change ran alternately: 30 s, 20 ms round trips, 200,000 accounts, a killed
follower, a killed leader and a stopped leader. Other builds kept the load average of the 32 cores at 70 to 195, which
hides any difference.

| p50 / p99 in ms | Release | With the change |
|---|---|---|
| 10,000/s, 200 banks | 101 / 183, 71 / 129, 69 / 117 | 97 / 182, 58 / 83, 67 / 101 |
| 70,000/s, 1,800 banks | 114 / 689, 56 / 251, 7,660 / unanswered | 179 / 1,233, 14,918 / unanswered, 1,789 / 9,314 |

The two runs with unanswered calls reported 192 and 3 violations, whose kinds I did not record.

## Timers

| Option | Verdict |
|---|---|
| Never suspend, or only for a fixed time | Not built: while three replicas sign no checkpoint, each new view logs another block, so the WAL is unbounded |
| Suspend unless a peer lags | Not built: one liar could then end every view under overload |
| **Suspend only if over f replicas are late that the leader is not excluding** | Kept: it takes an honest replica |

Each fix alone passes `commit_when_a_faulty_replica_evicts_its_commit_votes`. The cost: a replica so overloaded that it
stops voting looks excluded, so views can change while checkpoints wait for it.

## Defects of the same kind

| Defect | Release | Fix |
|---|---|---|
| A censor renewed its throttling with small blocks while checkpoints took 600 ms | Censored for all 5 s of the test | Only blocks from before the forward count: under 2 s |
| Liars sent some replicas their prepares of even heights and others those of odd ones. With one slow honest replica, commit votes matched only at the end of the window | `chaos`: 20 view changes in 25 s, p50 585 ms | Commit votes for skipped ancestors: no view change, p50 152 ms |
| A false ancestor named requests in a future view, whose honest leader then skipped them and was suspected | 6.5 s on the virtual clock. `chaos`: 31 view changes, p99 8.1 s | Refused: 2 view changes, p99 1.0 s |
| Each proposal could bring its own chain of fetched ancestors | 990 headers from 20 proposals | One per height |
| The limit on proposals' heights followed certificates that need not commit | Bounded only by the run-ahead | It follows commits |

A commit vote for an ancestor is safe because the voter's high certificate is of the same view and extends it. Such a
commit is also a valid anchor: a certificate for a descendant existed before it. Allowing commit votes out of order would
also cover a replica that gets a certificate before its header, but the voting record would no longer be monotonic.
That replica still skips the ancestors. Under an honest leader that is at most one of seven per block: the leader's prepare
follows the header, so such a certificate needs the prepares of all five other followers.

## Review of the rule for ancestors

A view's certificates still form one chain. If X and Y conflict, an honest replica voted for both, say X first, and changed
branch at an anchor that conflicts with X. That anchor or a descendant was certified before Y, which gives an earlier conflicting pair.

The model checker was extended with commit anchors, and with votes for any ancestors in any order. It found no violation:

| Search | Bounds |
|---|---|
| Exhaustive, four replicas, one liar | 3 views of 3 heights (11 million states); 2 of 3 and 3 of 2 with a lost record (8 and 4 million); 1 of 5 (2 million) |
| Random, seven replicas, 5 views of 5 heights | 300,000 runs each of six mixes of liars, lost records and undetected rollbacks. With rollbacks it checked only for conflicting commits |

It finds a fork in 10 steps if the voter does not record the descendant's certificate, and a double vote in 5 if the chain is
not linked. The simulator accepted a commit quorum as an anchor without checking commit votes, so it now checks them.

## Wrong guesses

- A repaired replica's votes stay uncounted where its earlier votes for high positions fill the log. That stops nothing: its
  own log is clean after the restart, so it builds the certificates and its heartbeats spread them.
- I expected random seeds with the new lies to stop the release. None of 3,000 did; only the scripted scenario does.
  The invariant that a certificate proves every commit fails 43 of 1,000 seeds under `commit-without-certificate`.
