# Latency near saturation

## Problem

With 20 ms round trips, `month-end` had a p99 of 650 to 1,340 ms at 700,000 transfers/s against a limit near 55, and about 120 ms at 350,000/s.
No thread used more than 68% of a core, so the guess was a wait for credit or for a window.

## Where the calls wait

A scratch build counted each request's route, and timed the SDK's queue and the request separately. `/proc/PID/task/*/schedstat` gave each thread's time on a core and in the run queue.
All tables are of guests with 32 EPYC vCPUs and nothing else running, and of single runs of 5 or 6 s on a new cluster. Hosts differ: the unchanged build had a p99 of 6,496 ms at 700,000/s on one and 1,018 on the other.

| Unchanged, second host | 350,000/s | 700,000/s |
|---|---|---|
| p50; p99 of a call, in ms | 78; 136 | 329; 1,018 |
| In the SDK's queue | 20; 69 | 83; 628 |
| From signing to the third reply | 64; 115 | 282; 714 |
| A follower's execution thread: on a core; in the run queue | 39%; 37% | 62%; 36% |
| The leader's ordering thread | 53%; 38% | 59%; 22% |
| Busy cores; idle cores | 24; 6.9 | 25; 8.0 |
| Requests; of those, sent to all replicas or resent | 182,000; 21,000 | 91,000; 31,000 |
| Requests that waited for a grant | Under 500 | 2,000 |

- **The wait is for a core.** At 700,000/s execution is runnable all the time. Six to eight cores stay idle in every run with any setting, although about 130 threads wait for one. I attribute that to the kernel's
  placement of waking threads on a nearly full machine, and did not prove it. So this machine offers 25 cores, and 700,000/s need all of them.
- **The SDK fills whatever is free.** Its interval shrinks until requests queue, so 350,000/s take as many cores as 700,000/s.
- **Overload multiplied the work.** Replicas then execute a block at different times. One reply counted as evidence that the others were withheld, so the request was signed again, broadcast and executed twice.
  On an overloaded Xeon guest that hit up to 39% of the requests of a period of 400 ms, and 46% at the end of the load. Each session's first late reply also made it broadcast for a whole latency.
- **Credit is not the wait.** Without it, the p99 on the first host was 3,961 ms against 6,496, within that host's spread; on the second, 584 against 406 to 1,391.

## Experiments

Second host; p50 and p99 in ms. B: blocks 5 ms apart instead of 2.5. C: a checkpoint per 24,000 operations instead of 4,096. T: four bank threads instead of eight. F: fast votes for 4 MiB instead of 1.
N: execution, ordering and the WAL at nice -10. P: the other threads at nice 3 to 19.

| Variant | 700,000/s | 350,000/s |
|---|---|---|
| Unchanged | 329, 1,018 | 78, 136 |
| N | 298, 789 | |
| B C T F | 123, 374 | |
| B C T F P | 194, 492 | |
| B C T F N; at 700,000/s with 1.7 and 1.5 cores of steal | 445, 1,391; 211, 601 | 66, 104 |
| That without B (1.1 cores of steal); C | 201, 665; 189, 468 | |
| That without T; F | 184, 452; 170, 406 | Without F: 67, 114 |
| That with a retry timeout 300 ms longer | 239, 704 | |
| That with a third of the pacer's gain | | 67, 108 |
| That with blocks 10 ms apart, and a shorter interval for large banks | 143, 519 | |

On the first host, a fixed interval of 40 ms between requests gave 5,091 against 2,693, and all files in memory gave 607.

**Priorities are rejected.** They cut execution's time in the run queue from 36% to 12 to 19%, but the SDK's and the generator's threads then wait instead: the generator's lag rose from 20 to 84 ms to 100 to 570.
Separate machines might gain. T and F show nothing beyond the noise.

## Changes

| Change | What it saves |
|---|---|
| Of checkpoints under 20 ms apart, only every eighth and the last get a root (like C, without a new parameter) | With C, checkpoints and the history took 31% of a core per replica instead of 41 |
| Blocks are twice the leader's time from commit to execution apart, up to 7.5 ms (B) | With B, a follower's ordering took 51% of a core instead of 57, and the leader's 68 instead of 73. An unloaded cluster keeps 2.5 ms |
| With 2f+1 repliers, a request is signed again 500 ms after its first reply, not 25 | The second executions. It costs that time only if an honest replier skips the block while f others are silent |
| After a late reply, a session names 2f+1 repliers at once and broadcasts one request | About 8,000 broadcasts in the first seconds of an overload |

**The changes were not timed singly.** The figures above are of the fixed variants, from single runs. Together, with the other changes of version 5, they alternated with 6ef87c41 on a quiet host:

| p99 in ms | 6ef87c41 | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| `benchmarks/measure month-end:700000:8 -- --rtt-ms 20` | 2,660, 555, 772 | 376, 275, 412 | 0.49 | 0.25, **missed** |
| Its p50 | 444, 135, 135 | 105, 98, 96 | 0.73 | |
| The same at 350,000/s | 116.8, 117.5, 123.8 | 99.5, 94.2, 100.7 | 0.85 | 0.7, **missed** |
| 70,000/s through `restarts-32-s.csv` | 55.3, 54.4, 53.9 | 54.2, 54.8, 54.7 | 1.01 | 1.05 |

## An unexplained seed

With these changes on an earlier base, one of 1,000 seeds failed. Three ready replicas of four stored no checkpoint for 30 s, and the fourth could not fetch their state. Large details had shortened the interval between images.
My guess is that each image took longer to write than two intervals, so that no matched state ever had one on disk. A checkpoint with an image is never skipped, but I did not exclude the skipping as the cause.

## What stands in the way

The limit of 55 ms assumes free cores. With B C T F at 700,000/s, the 25 cores go to execution (4.2), ordering (3.8), bank threads (4.7), verifiers (1.8), checkpoints and files (2.9), the SDK (4.9) and the generator (2.6).
A request costs about 350 µs in all processes, and half of that is its four replies. 1,800 banks that wait at most 20 ms send 35,000 to 50,000 a second, which is 12 to 17 cores.
So a p99 of 110 ms needs more cores than this machine has, or a cheaper request.

One waste remains. A redirected session whose copies are slow lets a follower relay for 30 to 60 s, because its own link might be the cause. Near saturation that moves a tenth of the requests, and the
followers' verifiers then take 1.5 cores. The bytes in the session's sockets could tell the two causes apart; that was not built.
