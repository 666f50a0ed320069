# Checking the promises on real processes

The checker and the harness were written independently of the product. "Node" below is
a virtual machine with 8 cores that runs all seven replicas and the load, unless it says otherwise.

## The checker

**Problem.** Histories have tens of millions of calls, and a search for a linearization is
exponential. Every reply names a position in the total order, so the checker verifies that order
instead: three in-place sorts of 64-byte rows and one replay on its own model.

- 30 million calls over 2 million accounts took 2.3 GB and 97 CPU seconds on a busy machine. Parsing
  was made parallel afterwards; that gain was not measured.
- Porcupine, on 20,000 random histories with one corrupted call each, found a hole at once: an
  `id_conflict` answered before the original transfer was invoked passed, because each write was
  compared only with other calls and never with its own merged interval.
- A transfer without any answer may or may not have applied. Searching over those is exponential
  again, so the checker keeps bounds on the affected balances. It never raises a false alarm, and it
  is exact when none is left, which the load generator's resends ensure.
- Signatures are verified only where two statements differ, so the check of P3 costs a hash per message.

## Power loss

| Option | Verdict |
|---|---|
| SIGKILL | Keeps the page cache, so it tests no sync |
| Buffer writes in the process until a sync | Not built: a plain kill would lose them too, and no write would tear |
| FUSE or device mapper | Not built: needs privileges |
| An undo journal beside the data directory | Chosen. The harness applies it after the kill, so power can fail at any instruction, during a pause, or after a later restart |

Crash points are found by observation: the replica logs each kind of call on each kind of file, and
the test loses power at every one. A new kind of write is covered without a change to the test.

`diverge` has no hook in the product either: the process changes account rows in its own memory
through `/proc/self/mem`. At first it repeated the row layout. When that changed, the action silently
did nothing for one hour of runs, until its test failed, so it now uses the ledger's type. Once a replica died of a
general protection fault 15 s after a `diverge`, which is what the flipped bit does to a pointer: probably a freed row
had been partly reused. The action now changes only rows with plausible values and intact neighbours.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| After a restart of all seven, every replica waited for a state transfer forever (3 of the first 82 runs) | The stored states were older than the stable checkpoint, and the blocks between were evicted during loading | The simulator had found it minutes earlier |
| The live feed delivered almost nothing | Selecting replies by route dropped the pages of subscriptions | Fixed separately |
| After an outage, throughput fell from 70,000/s to about 2,000/s and stayed there | The SDK leaked window space at each fall-back to a broadcast | The simulator found it in parallel; the same schedule then recovered fully |
| A slow leader stayed for about 3 s | Probably that followers saw a direct request only after the SDK's fall-back | New timers: 1.5 s |
| Five healthy leaders in a row were replaced after a total restart with a backlog, on starved CPUs; stalls reached 4.7 s | Probably that a view's small first block reset the back-off | New back-off. The longest stall in 33 later small runs was 1.7 s |
| A diverged replica exited during its rebuild (8 of 12 runs at 70,000/s) | Memory was still being corrupted during the replay, and one wrong root was blamed on the program | It replays a second time |
| No alarm while checkpoints stall | Missing | `checkpoint_stalled` |
| Removing the check of fetched records failed no test | Every liar was avoided after its first wrong hash list, before it served a record. For a sealed segment that check is the only one | A peer that alters only records |

No run showed a wrong answer, a lost transfer or a conflicting signature of an honest replica.

## Mistakes in the harness and its tests

- Three replicas that had flooded at different times all lost their voting records in one total power
  loss, and the cluster stopped, as designed. A key that has signed future views stays faulty, so
  random schedules no longer draw `flood`.
- A new lie was missing from the list of those that sign, and P3 reported the liar itself in three
  runs. The list is now an exhaustive match.
- With a small retention, a transfer that timed out early was `too_old` by the final resend. The load
  generator now also resends while it runs.
- Two probes each failed once in four full runs. One took the repetition of a vote that was synced but
  never sent for a new vote; it now compares with the WAL. In the other, a backlog of checkpoints
  satisfied the wait before any truncation. Both then passed twelve times.
- Five first drafts of tests never reached their path: the log tail or the retention had the wrong
  size, or one diverged replica repaired itself before the third had diverged. Four got the right
  sizes and assert that the path was taken. The last is covered only in the simulator.

## Runs

Before the runs below, about 310 random runs of 90 to 240 s, mostly with tiny checkpoints, segments and
log tails and three at a time on a node, gave the findings above.

**An hour at 70,000 transfers/s.** Twelve runs of 300 s, one per node: `chaos --banks 20 --accounts
200000 --rate 70000 --duration 300 --retention 1GB --rtt-ms 20 --seed N`. It has 20 banks because a
node was already saturated with 50.

On the commit "Replay a second time before blaming the program for a wrong root": 251 million transfers,
74 million signed messages, 1,216 restarts and 610 view changes. The longest stall outside an outage
was 2.7 s. **Eleven runs had no violation and one failed.** In that one the node fell behind, 4.5
million calls went unanswered, and 121,634 transfers were `too_old` before a resend learned their
outcome. The duplicate window allows that answer, but the load generator fails a run for it. The
cause was [found later](resends-after-outage.md). The other
runs had 3,000 to 69,000 unanswered calls each, and one had 726,000.

**The hour again.** On the commit "Date prefilled blocks strictly later than their predecessors", eleven runs of 330 s
with seeds 1000 to 1010 had **no violation**: 254 million transfers, 98 million signed messages, 1,065 restarts and 588
view changes. Ten had no unanswered call, and one had 23,105 that were never sent. The longest stall outside an outage was
1.4 s for the cluster. For one bank it was 1.5 s, except in seed 1001, where a bank waited **5.5 s**. Four more runs
of that seed gave 1.7, 2.7, 5.1 and 5.4 s, with no violation. In the last, six replicas had been cut off, paused or stopped
for 2.4 s, and afterwards ten banks got their first answer 2.7 to 5.4 s after the quorum was back, while others were served
within a second. The cause was [found later](reconnect-after-outage.md).

**Faulty leaders**, before the commit timeout changed. `--banks 50 --accounts 200000 --rate 70000 --rtt-ms 20`, the schedules in
`benchmarks/faults`, the wrapped replica, three runs each:

| Leader | Result | Target |
|---|---|---|
| Paused | commit gap 759 to 803 ms (838 to 1,056 ms on an earlier commit) | 1 s |
| Cut off | commit gap 667 to 824 ms | 1 s |
| Slow | replaced after 1.45 to 1.47 s | 2 s |
| Censoring | replaced after 1.00 to 1.04 s | 2 s |
| Two silent ones in a row | commit gap 670 to 706 ms | 2.5 s |

**Separate machines.** The shipped binary on seven machines, an eighth with 200 banks at 70,000/s for
180 s. The power loss and the packet loss were the machines', not the harness's.

| Fault | Commit gap |
|---|---|
| The leader loses power | under 0.3 s |
| Two replicas, the leader among them, are partitioned for 30 s | 0.64 s |
| One replica loses 10% and reorders 10% of its packets | under 0.3 s |
| Two clocks are an hour wrong, in opposite directions | 0.51 s |
| A partition of three against four for 12 s | 12.1 s, so 0.1 s after it healed |
| All seven lose power; five return after about 7 s | 10.0 s, which is 3.3 s after their start |

`check` found nothing in 14.9 million calls except those last two gaps, in which there was no quorum.
Signed messages are not recorded with the shipped binary, so this run did not check P3.

## Left open

- The history checker does not model holds, groups or governance.
- P5 is checked as the absence of stalls, also per bank. The collapse to 2,000/s above would pass it.
- The test with a distant site caught `answer-read-locally` at first, but no longer does since the SDK
  changed its routing and batching. The simulator catches it in 192 of 199 seeds.
- A replica that is cut off keeps reporting `ready`, however far it falls behind, until it starts a
  state transfer. It gives no wrong answer.
- The 36 tests on real processes take about 70 s on 32 cores and 7 minutes on two.

## Check of two changed probes

The two probes of "Remove two races from the probes" had an independent model review. The
first now compares received votes with the WAL's last durable vote, which is the exact bound; the second
only waits for a further checkpoint. Both are as strict as before.
