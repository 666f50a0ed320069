# Load, bandwidth and processor time in the simulator

## Problem

Real processes showed long waits that no seed had: banks stalled for 8 s after an outage, degraded leaders stayed, and healthy
ones were replaced. The simulator had no bandwidth, steps whose time ignored their work, and two or three closed-loop banks, so it never
reached flow control. Overload tests ran in a second harness without the SDK. The simulator's wiring had also drifted: it refused
`not_ready` at admission, redialled banks in 160 ms instead of 800, and lacked every limit that lived in the event loops.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Policy of the event loops | `replica::policy`, generic over four operations on connections. Both the runtime and the simulator run it | Stages that return actions: the reply backlog and the dropping of bodies read a queue's size between two sends |
| Sharing a link | Ports are FIFO and a connection has one 16 KiB burst in them. That shares equally, with one event for a small frame | An event per packet; one FIFO per machine, in which a reply would wait behind a peer's megabytes |
| Loss | A delay of the whole connection, and the mean rate of loss-based TCP | Dropping frames, which TCP never does |
| Processor time | Fixed costs per message, byte, signature and operation, rounded from microbenchmarks or estimated, and not tuned afterwards. Threads share the cores in slices of 0.5 ms | Timing the real step, which would not replay |
| Targets that are missed | The command fails. CI runs cases that hold, and tests that each measurement detects a fault that no protocol could hide | Tests that pin today's bad figures |

The rejected options were not built.

## Simulated and real

Simulated figures are single runs of `simulate --seed 1 --cases NAME`, with the default options unless a row names others. Real figures
are those of commit fdd9b77, mostly single runs: on separate machines where marked (S), else on one.

| Case | Simulated | Real |
|---|---|---|
| `steady`, p50 / p99 | 56 / 58 ms | 61 to 64 / 77 to 109 (S) |
| `power-outage` | Bank stall 6.7 s, drain 15.4 s, 78,515 dropped, 33% ordered twice, 6 view changes | After 20 s: 8 s, 16 s, 170,000 dropped (S) |
| `paused-quorum --rate 25000 --cores 1 --mbit 100000` | Bank stall 5.0 s, drain 8.7 s, 96% ordered twice | All on 8 cores: 8 to 9 s, 14.7 s. One outage ordered 2.0 million operations for 1.2 million answers |
| `delayed-leader` | 150 / 199 ms; stays | 175 / 288; stays (S) |
| `lossy-leader` | 78 / 117 ms; stays | 85 / 133; stays (S) |
| `slow-leader-disk`, 80 ms | p99 217 ms; stays | p99 275 to 476 ms for this and the next; stays |
| `pausing-leader` | p99 381 ms; **replaced** after 2 to 6 s | Stays |
| `slow-leader-cpu` | 87 / 126 ms; stays | |
| `worst-site`* | p50 from 73 to 123 ms; stays | From 80 to 130; stays |
| `leader-power-loss`, `isolated-leader`* | Gap 641, 640 ms | 670 (S) |
| `censoring-leader` | Replaced after 1.10 s | 1.1 s |
| `two-silent-leaders` | Gap 660 ms | 700 |
| `feigned-overload` | The largest bank gets 14% of its rate; the leader stays | 64 KiB/s, by analysis. The case delays forwards by only 600 ms, so it does not reach that bound |
| `slow-follower-disks` | 15 view changes in 20 s | 15 |
| The same, `--banks 20` | 12 view changes, gap 2.7 s | 14, 3.6 s, on a busy host |
| The same, `--banks 20 --rate 5000`, three seeds | 14 view changes, gap 3.3 to 4.8 s | 15, 2.7 s, on a busy host |
| `lossy-links` | 75 / 173 ms | 87 / 147 (S) |
| `overload`*, `flood`*, with `--cores 1 --rate 25000` | Met; fair share 0.52 and 0.97 | |
| `full-links`*, `contended-hosts`* | Met; 1 and 0 view changes | |
| `overload`*, `full-links`*, with `--banks 200 --rate 5000 --cores 1 --mbit 200` | Missed: 2 and 3 view changes | |
| `random`*, with `--banks 200 --rate 2000 --packet-bytes 1448` | 120 of 120 seeds met | |

\* Measured with the small WAL segments described below.

Tails are too short, because no host stalls. The capacity is too high: 1.4 million calls/s, where real `month-end` saturates at 600,000
transfers/s and `bulk` at 1,160,000. Simulated banks cost nothing, which may explain it. So the drain target is about twice
as strict as on real machines, unless `--capacity` is given. The ramp also reads up to a fifth less than a longer overload reaches, and a third less at 50 Mbit/s.

A simulated second at the default load takes about 6 s of one core on a busy host, and `power-outage` takes 6 minutes and 11 GB. The profile is
flat: 28% signatures, under 10% the simulator's own functions. With `--banks 200 --rate 5000 --cores 1 --mbit 200` the same cases fail, except
`feigned-overload`, at a fraction of the cost.

## Wrong guesses

- **WAL segments of 1 MiB, to save memory.** An append syncs once per segment, so `slow-follower-disks` committed nothing for 19 s. It looked like a
  new finding until real processes showed 3.6 s. With the default 32 MiB the gap is 2.7 s.
- **Every check can stay on under load.** The read-back of the voting record copies the whole disk, and the model copies its books for each command.
  Cases now rely on the history checker and on agreement with one fault-free execution.
- **The baseline can end at the fault.** Its last calls then wait for the fault, and `pausing-leader` met its target against a baseline p99 of 350 ms.
- **An honest leader keeps its view once the faults have ended.** It lost it in 11 of 1,000 seeds, nearly always because a liar asked for the view change that
  a lost record is granted. Suspects also never expire within a view, so one from an old fault and a liar's end it later. The check exempts both;
  a leader monitor that a liar cannot steer should remove these exemptions.
- **With those exemptions it always does.** One later seed of 1,000 showed a false suspicion that remains in the product. Two followers restarted past a
  block, got one of its requests again from the bank, forwarded it, and suspected the leader 900 ms later. A leader ignores the forward of a request that
  committed within `REORDER_AGE`, and a follower forwards only once. It costs one view change. The check exempts such a view too.
- **It also answers every waiting call.** After clock steps, 5 of 1,000 seeds had a call that waited longer. In the two that were traced, every replica had
  refused its broadcast as `invalid_expiry` or none had answered. The SDK takes neither as a sign of loss, and waits four retry timeouts. The check
  exempts calls from before a step; the SDK is unchanged.

## The second harness

Its 67 tests now run on the simulator with their limits and workloads, and with real state stages and every check. One needed a change: after a
view reset it started five replicas with empty disks, which worked only because the old state machine needed no files. It now restores a backup to one of them.
