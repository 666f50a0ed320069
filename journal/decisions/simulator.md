# The simulator

## Problem

The worst failures need several rare events in one order: a power loss between two syncs, while a peer
lies, during a view change. Real processes run one schedule per several seconds and cannot replay it.
The stages perform no I/O, so a whole cluster can run on one thread under a seed instead.

## Options

| Question | Options | Choice |
|---|---|---|
| Signatures | Real; a fake scheme patched in for simulator builds | Real. They are about two thirds of the CPU time (`perf`, 16 seeds), so a fake could gain at most 3 times, and the simulator would no longer run the shipped code. A seed costs about 0.25 core-seconds, and 100,000 take 7 core-hours |
| Liars | A second, Byzantine implementation; rewriting an honest replica's messages | Rewriting, plus twins. It follows protocol changes for free and also runs on real processes. A liar must hide its own forged signatures from its stages, or they conclude that their record is lost and stop voting |
| Faults per seed | All kinds; a random subset | A subset, and half of the faults wait for a trigger such as the first vote in a view. Not compared with the alternative |
| What to check | Outcomes (forks, wrong answers); also the rules behind them | Both; see below |

## Bugs found

| Bug | Rate | Fix |
|---|---|---|
| All replicas restart with a stored state older than the stable checkpoint. Each evicts the blocks in between while its state loads, and all wait for ever for a transfer that nobody can serve | 5 of 600 seeds | A signer of the stable checkpoint keeps those blocks |
| A liar withholds its checkpoint vote and so holds a certificate that no honest replica has. A recovering replica makes it its target. The signers refuse segment roots that they have not seen certified, and if the cluster needs that replica it stalls for ever | 2 of 100,000 | Peers serve every sealed root; the receiver verifies them anyway |
| The SDK's window counted a direct request with its MACs and released its broadcast without them. After any fall-back the window was never empty, so a batch larger than the window was never sent | 4 of 100,000 | Release what was counted |
| When lagging checkpoints stopped throttling the leader, the first empty block made followers suspect it of censorship | seen once, while reading the log of another failure | Throttling restarts the censorship timeout |
| A replica was ready for one step although its next block was gone | seen in the logs of transfers that never converged | Readiness requires the block |

The first three have regression tests that fail without the fix. None of the five gave a wrong answer.

### A history step without a bound

Seed 958017623 on dc91f04 stalled for over 5 s. A log of long steps, which leaves the trace unchanged, showed why: the restarted
replica's history stage took its whole backlog in one step of 228 syncs, which was also preempted and lasted 5.7 s. It offers
checkpoints only at the end of a step, and a certificate needed its vote.

| Option | Verdict |
|---|---|
| Peers repeat all their unstable checkpoint votes | Not built. That was the first guess, but two of the three peers had restarted since they signed checkpoint 15, and a voting record keeps only the last |
| End a step at the first sealed segment | **Chosen.** Votes follow the replay, and each certificate reopens the run-ahead bound |
| Sync the directory once per group of checkpoints, not once per segment | **Chosen.** It halves the syncs when one batch fills many segments |

`resume_commits_while_a_needed_replica_still_writes_its_replayed_history` fails with neither change and passes with both. They were
not tried separately.

The independent check also found, by reading, that a ready replica could skip the stable root and then need it after a late detection
of a lost record. A scripted test confirmed that. Reloading the state to reach that root would take half a minute at 60 GB, and only
the voting record is in doubt, so the repeated handshake now keeps the first one's requirement.

## Failures that were the simulator's own

Each of these was traced to its cause before the simulator was changed.

- **Sizes with which no transfer can converge.** With 4-record segments at 400 to 1,200 calls/s, a
  transfer, which fetched 12 segments per round trip, was slower than the load. With a 1 KiB tail, the
  blocks after a finished transfer were already gone. Both sizes are now drawn from the load. The second
  is a real constraint: `tail_bytes` must cover the last round of a transfer at the actual load.
- **Requiring votes under a Byzantine leader.** Such a leader can form quorums without one honest
  replica, which stays ready and executes but has nothing to vote on. No promise is broken.
- **A fault that outlived the faults.** One slow, twice preempted step lasted 5 s. The end of the faults now
  waits for running steps.
- **Two replicas that diverged identically, one after the other.** Their equal wrong replies to one
  pending call made a quorum at n = 4. For that call, both were faulty. A faulty replica's replies stay
  wrong after its repair, so "at most f at a time" must be read per call.
- **A query answered just after its replica noticed a divergence.** It was already running on another
  thread, and the replica counts among the f.
- **Deleting a temporary file in mid-write.** The replica exits and names the file, which is correct.

## Independent review of the changed checks

A model that wrote none of these changes read their diffs and the product code. Nothing was run and no
failed seed was replayed. No change was found to hide a wrong answer or a loss of data, but **2 to 5 were
less strict than they needed to be**. The table and the list describe the checks as reviewed;
[the stricter checks](#the-stricter-checks) have replaced them.

| # | Change | Was the test wrong? | As strict? | Product defect hidden? |
|---|---|---|---|---|
| 1 | Tail and segment sizes follow the load (`94ce61a`, `88937d8`) | Yes | Yes, for sizes that can converge | A real limit, now documented |
| 2 | No vote under a lying leader (`94ce61a`) | Yes | **No** | None found; a stuck follower would pass |
| 3 | Steps last at most 500 ms (`eddac9e`) | Yes, if the slow replica was needed for a quorum | **No** | None found; long stalls of one thread are gone |
| 4 | A query in flight at a divergence (`97d500b`) | Yes | **No** | No |
| 5 | Coverage from 1,000 seeds (`693f094`) | Not shown | For the promises; not for coverage | No; it checks the simulator |

1. No check changed. The excluded sizes seal over 25 segments per second, and the default seals 0.27 at
   70,000/s. By the simulator's own formula the default tail holds at least 1.7 s of that load, against a
   last round of under 500 ms, and `decisions/state-transfer.md` shows convergence there. With too small a tail a
   replica repeats its transfer without end, and no validation or alarm names the setting.
2. A liar can exclude a replica from voting, but readiness is no substitute: `update_readiness` keeps a
   ready replica ready however far it lags. The check can pass at once, under any kind of lie, although a
   follower neither votes nor executes. Stricter: require its executed height to pass the height that was
   committed when the check began.
3. A step that outlasts the faults is itself a fault. One stalled replica must not stop commits, though,
   unless a liar has used up f, and the seed was not recorded. The cap also applies during the faults, and
   is below the 600 ms and 500 ms + 4 RTT after which a leader is suspected. So seeds no longer hold a
   sync for seconds while the other threads run; a pause stops all of them. On real processes,
   `release_no_signature_before_sync_returns` does block a leader's sync and requires further checkpoints.
   Stricter: remove the cap, and let `end_faults` wait for running steps, as it does for pauses.
4. The product is right: `discard_state` sends `SetLoaded(false)`, which clears the query stage's jobs, and
   a reply before that comes from one of the f. But the check exempts every query reply of a process that
   was ever ready, for the whole repair, so it would miss the removal of that clearing. Stricter: end the
   exemption when the query stage has handled `SetLoaded(false)`.
5. Seeds 0 to 199 still pass every promise check, and every path is still required. But a path may become
   five times rarer unnoticed, runs of 200 to 999 seeds no longer check coverage, and the test in effect
   adds seeds until it passes. The missed path was not recorded. Stricter: a scenario for each rare path,
   and 200 seeds for the others.

### The stricter checks

| # | Now |
|---|---|
| 2 | Under any leader, each honest replica's executed height must pass the height that had q commit votes when the check began |
| 3 | The 500 ms cap is removed. `end_faults` waits for the running steps before it starts the stopped replicas |
| 4 | The exemption lasts from `Unavailable` until the query stage starts the step that handles execution's next message, which is `SetLoaded(false)` |
| 5 | The test always runs seeds 0 to 999, which must reach every path |

Seeds 1 to 3,000 passed at the first attempt; commits resumed within 3.1 s. The rarest paths were
`invalid_answer` (62 times) and `retargeted` (66), so 200 seeds would reach each about 4 times, too few for a
stable test. Part of 5 remains: rare paths got no new scenarios, so a path can become much rarer before the test
fails, and `simulate` checks coverage only from 1,000 seeds on. The runs below predate these checks.

With `queues.clear()` and `waiting.clear()` removed from the query stage, seeds 1 to 3,000 still passed check 4:
hardly any seed has a runnable query job left at a divergence. A scenario now slows the query stage until jobs queue
up, and the mutation `keep-cancelled-queries` must fail it. `waiting` holds only receipts, which are not
simulated. Checks 2 and 3 were not tested against a broken product.

### Second review: scrub rates and the session's tests

By a model that had written none of these changes.

| Change | As strict? |
|---|---|
| Scrub rates of random seeds raised from 0, 20 and 200 kB/s to 0, 10 and 50 MB/s, and that of scenarios from 50 kB/s to 5 MB/s | Yes. No check waits for the scrubber. A step costs at least 256 KiB, so the old rates made one step in 1.3 to 13 s, which in a 10 s seed is about the rate 0 that a third of seeds keep. Fewer seeds now leave damage unnoticed for long |
| A fourth replier: losing one is no longer a failure | Yes. A new test requires the fall-back when a second is lost |
| `busy` from three replicas instead of one | Yes, and two must not shrink the window |
| `batch_more_as_latency_rises`: 45 submissions instead of 150 | **No.** Its bound of 64 requests could no longer fail. Now 20, against 15 measured |
| `send_fewer_requests_while_nothing_is_answered`: bound raised from 25 to 35 | **No**, though the pacer had changed on purpose. Now 30, against 27 measured |

The simulator's divergence altered the next request with a transfer. When a new schedule made that a duplicate,
three scenarios failed because no state diverged. It now alters a transfer's first execution.

## How sensitive it is

56,000 seeds with hardly a failure proved little, so twenty rules were broken, one at a time, in a scratch
copy. At first only forks, conflicting signatures and two timeout rules were checked, and 10 of the 20 were
missed by 1,000 seeds. (One of those mutants, voting after a timeout, was itself ineffective and was rewritten.)
A broken rule seldom leads to a fork within ten seconds. The simulator now checks the rules themselves at
every vote, from the votes that were really released, and three scenarios script what random schedules miss.

| Broken rule | Failing seeds of 1,000, before | After | Caught by a scenario |
|---|---|---|---|
| No directory sync after a rename | 911 | 945 | Yes |
| A commit vote does not record its certificate | 797 | 779 | Yes |
| Vote after a timeout | | 376 | Yes |
| Blocks are not logged with the vote | 207 | 162 | Yes |
| No fence after a lost record | 4 | 113 | Yes |
| Peers' proof of a rollback is ignored | 0 | 45 | Yes |
| A new view's high certificate is not adopted | 0 | 38 | No |
| The WAL is truncated before the state is durable | 34 | 36 | Yes |
| History is not synced before a checkpoint vote | 38 | 33 | Yes |
| Recorded votes are not repeated after a restart | 57 | 32 | Yes |
| f matching replies are accepted | 19 | 23 | Yes |
| The WAL is not synced when it is opened | 11 | 11 | No |
| Fetched pages are not verified | 0 | 2 | No |
| A signer evicts its checkpoint's blocks | 3 | 1 | Yes |
| A view's first block may extend anything | 0 | 1 | Yes |
| A branch change to a lower certificate | 0 | 0 | Yes |
| The fence ignores evidence against the view | 0 | 0 | Yes |
| A lost record needs only 2f answers | 0 | 0 | **No** |
| A restarted leader proposes in its old view | 0 | 0 | **No** |
| No directory sync after a new segment | 0 | 0 | **No** |

The simulator catches none of the last three. The second matters only after an undetected rollback, and the
third is probably masked by the directory sync of the checkpoint file. The first needs a lost record and f
understating peers at once, which is more than f faults.

## Runs

On eight virtual machines of 8 cores; 100,000 seeds take under 8 minutes. They cover about 670,000 simulated
seconds and 129 million answered calls.

| Commit | Seeds | Failed | Slowest resumption of commits |
|---|---|---|---|
| `693f094` | 0 to 99,999 | 6: the window leak and the refused roots | stalled |
| `c92bca2` | 0 to 99,999 | 0 | 3.9 s |
| `5300429`, with all five fixes | 0 to 99,999 | 0 | 3.9 s |
| `aaff5a3` | 100,000 to 131,999 | 0 | 2.9 s |
| `a37f246` | 10,000,000 to 10,101,199 | 0 | 3.8 s |

The second run still had the bug with the refused roots. Any change to the product or the simulator gives
every seed a new schedule, so a bug that 2 of 100,000 seeds reach can hide from the next 100,000. A failed
seed must be diagnosed on its own commit, and kept as a scenario, not as a seed.

## 10,000 fresh seeds of format 4

At 6d253bd0, from seed 5,000,000: 4,000 of `small-limits` and 1,500 each of `default-limits` and `epochs` passed. One of 1,500 of `membership` failed, and passes since voters keep whole intervals for observers.
Four of 1,500 of `view-reset` failed, with the symptoms of segments that outrun the disk: 5000282, 5000310, 5000980 and 5001136.

At 4d3dd7c8, from seed 7,000,000 and with the same counts, two failed. 7000991 of `view-reset` has those symptoms and segments of 4 records. In 7001165 of `membership`, a leader loses its view 0.2 s after its restart, to announcements that are 450 to 490 ms old. It also fails before that commit, and is not fixed.
