# Which calls make the p99 through restarts

## Problem

Through the restarts of `benchmarks/faults/restarts-32-s.csv` the p99 was 60 ms, as in the release, against a goal of 50 and a floor of 43.
Without faults it was 51. Nobody had looked at which calls were slow. The replicas also took 13.2 cores in that run, against 9.7 without faults.

## Method

The commit "Add a trace of blocks and requests, and switches for latency candidates" records each proposal, vote, sync, commit and execution in all processes.
Its script groups those and the history by the phases of the schedule. The next commit removes both.
All figures are of `month-end` at 70,000/s with 20 ms round trips, on a guest with 32 EPYC vCPUs and one disk.

A p99 of 50 ms within 32 s allows the calls of 320 ms to be slower.

## The slowest 1% at 76822d9a

Two runs with under 0.5 cores of steal had a p99 of 62.8 and 61.1 ms. The table is of the second.

| Phase | p50 | p90 | p99 | Share of the slowest 1% | Requests at all followers, per second |
|---|---|---|---|---|---|
| The first 0.5 s | 47.5 | 64.2 | 85.5 | 21% | 1,000 |
| No fault | 46.8 | 48.8 | 51.1 | 0 | 0 |
| A follower is down | 46.8 | 48.9 | 52.2 | 0 | 0 |
| 2 s from its start | 47.2 | 50.2 | 54.7 | 0 | 0 |
| 0.35 s around the leader's kill | 48.3 | 81.4 | 118.5 | 24% | 10,000 |
| It is down | 47.2 | 49.5 | 56.0 | 5% | 21,000 |
| 2 s from its start | 48.3 | 53.1 | 58.2 | 2% | 21,000 |
| 0.35 s around the next leader's stop | 48.1 | 68.9 | 86.1 | 19% | 45,000 |
| It is down | 47.3 | 49.7 | 53.9 | 1% | 81,000 |
| 2 s from its start | 49.3 | 56.8 | 65.6 | 24% | 78,000 |
| The last 5 s | 48.0 | 50.9 | 54.7 | 2% | 89,000 |

- **Copies after a leader change.** The backlog of a view change filled the new leader's window for an instant, which redirected banks for 30 to 60 s. They then sent
  every request to all replicas. That explains the CPU: without faults the replicas took 10.6 cores. A redirect now needs a lasting excess, and the followers get no copies.
- **The start of a load.** A bank that stepped from idle to a steady rate spent its allowance within a millisecond, and then stopped for one grant after another.
- **A replica that is down costs little.** Under 1% of the blocks took over 27 ms to commit. While one catches up, 1 to 12% did, and none with all files in memory.

| Variant, one run each | No fault: p50; p99 | Through restarts: p99 | Replicas' cores |
|---|---|---|---|
| Default | 46.8; 51.1 | 61.1 | 13.0 |
| `max_input_interval_us = 0` | 46.2; 50.2 | 62.5 | 14.8 |
| All files in memory, as a bound | 45.8; 49.3 | 55.2 | 13.2 |

## The start of a stream

Once a grant has covered a session's backlog, the growth of that backlog during the wait now counts as its recent rate. It is limited to what the bank's link is known to carry.
Demands stay as they were, because a grant that is asked in advance and left unused had caused the regression of `bulk`.

| Time for which calls wait or are slow | Before | After |
|---|---|---|
| One session at 1,000 calls/s, in a unit test | 440 ms | 20 ms |
| 1,800 new sessions in the simulator, whose links are unmeasured | 108 ms | 74 ms |

On real processes the p90 of the first 0.5 s fell from 66 and 64 to 57 ms, in one run with other changes to credit. Its p99 stayed at 84 ms, so the start is only partly repaired.
The first grant still takes a round trip, and the largest banks probably reach the limit of their link's estimate.

## Leader changes

Simulated with links of 20 Gbit/s, one seed. The figures are the milliseconds of calls that took over 50 ms. By counting delays the floors are about 45 and 35.

| Variant | Kill | Stop | Kept |
|---|---|---|---|
| As it is | 76 | 65 | |
| The SDK forgets its queueing delay at a leader change | 101 | 75 | No |
| A new leader's first uplink window is 6 MiB instead of 2 | 65 | 47 | No |

I expected the SDK's interval, which grows to half of the gap, to be pure loss. Without it the slowest calls took 20 to 30 ms longer, also at 1 Gbit/s.
Probably the large banks then send each call alone and exhaust their allowance; I did not confirm that. The larger window gained nothing at 1 Gbit/s,
and a leader with a thin uplink would queue three times as much ahead of its heartbeats.

The commit "Add no interval between requests for the wait for a new leader" has the first variant, and the next removes it.

Real followers suspected a killed leader 43 ms after its last proposal, and 34 to 71 ms on a contended host. The link explains 10. Linux frees a process's memory before it closes
its sockets: with 800 MB a test process's socket closed after 6 ms in huge pages and after 160 ms in small ones. A replica had 60 of 770 MB in small pages, and an idle one exited in 14 ms.
The rest is unexplained. Without transparent huge pages, a kill would be noticed about as late as a hang.

## The steady state

Means in ms beyond the 40 ms of the links, for the first call of each sampled request, through restarts.

| Step | 30th to 70th percentile | 97th to 99.5th |
|---|---|---|
| The SDK's queue | 0.69 | 2.91 |
| The leader's read and verification | 1.07 | 1.75 |
| The wait for a block | 1.31 | 1.58 |
| The leader's sync | 0.80 | 1.38 |
| The sixth fast vote, with its sync | 1.23 | 3.07 |
| The certificate | 0.43 | 0.59 |
| Execution | 0.41 | 0.69 |
| The third reply | 0.75 | 1.48 |
| Sum | 6.67 | 13.46 |

No step dominates. Twelve candidates were switched on and off independently every 400 ms of one run without faults, with 0.1 cores of steal. A regression over 121 slots gives each one's own effect.
Cores are those of the whole machine. With none of them the p50, p90 and p99 of a slot were 46.6, 48.4 and 50.2 ms, at 16.7 cores.

| Candidate | p50 (SE 0.06) | p90 (0.11) | p99 (0.19) | Cores (0.07) |
|---|---|---|---|---|
| The SDK's base interval is at most 1.1 ms | +0.20 | +0.12 | +0.03 | +0.74 |
| The SDK tolerates 5 ms more queueing | +0.05 | +0.12 | +0.28 | +0.01 |
| The SDK's shared threads read twice as often | -0.12 | -0.11 | -0.12 | +0.66 |
| Blocks 1.25 ms apart instead of 2.5 | -0.06 | +0.13 | +0.55 | +2.88 |
| The leader reads twice as often | -0.14 | -0.14 | -0.14 | +0.80 |
| Its last read starts a third later | -0.04 | +0.07 | +0.07 | +0.03 |
| Followers read banks every 5 ms instead of 2 | +0.03 | +0.09 | +0.05 | 0.00 |
| Fast votes are verified on arrival | +0.28 | +0.39 | +0.41 | +0.17 |
| A short time slice for bank and SDK threads | +0.08 | +0.04 | -0.07 | -0.07 |
| No timer slack for them | -0.01 | -0.04 | +0.04 | +0.27 |
| Replicas compute checkpoints 7 ms apart | -0.03 | +0.01 | +0.16 | +0.02 |
| The history is synced every 144 ms instead of 12 | -0.09 | -0.16 | -0.27 | -0.11 |

None is kept. I had expected 1.2 to 1.5 ms of p99 each from the first and the fourth. On this machine a busy core seems to slow every other step by as much as it saves, which separate machines need not show.
The last row is within two standard errors, and was not tried at rates at which the run-ahead bound matters. Nine of them together, with large WAL appends written in pieces, gave a p99 of 60.0 ms through restarts at 18.1 cores.

## Result

The goal is missed. One run with the changes to redirects and credit had a p50 of 47.0, a p99 of 58.1 and a p99.9 of 88 ms. Its replicas took 10.8 cores and its generator 5.0.
It was not alternated with the release.

The steady p99 of 50.2 to 51 ms is within 25% of the floor of 43, but already uses the whole goal. The two leader changes make 200 ms of calls slower than 50 ms, and the three catch-ups 1,000 ms.
With all files in memory the p99 of the catch-ups was 51 to 55 ms instead of 55 to 66, so part of their cost is that the restarting replica shares the others' disk.

The CPU goals are missed too. On a busy host, a follower's ordering thread at 5,000/s spent about 25% on signatures, 17% on wake-ups and 18% on other kernel work. No other function had over 3%.
Bank and SDK threads spent half of their time in the kernel.

## Higher loads: open

| One run each | p50; p99 ms | From commit to execution: p50; p99 | Cores, with the generator |
|---|---|---|---|
| 350,000/s at 76822d9a | 90; 198 | 8 to 32; 43 to 148, by second | 24.8 |
| The same with all files in memory | 63; 90 | 4; 14 | 27.5 |
| 700,000/s at 76822d9a, with 3 cores of steal | 775; 3,066 | 93 to 407; 324 to 794 | 30.8 |
| 700,000/s with the change to redirects | 594; 1,449 | 329; 650 | 28.9 |

At 700,000/s the machine is full, and the generator itself lags by over 350 ms. At 350,000/s the tail lies between commit and execution, and only with files on the disk.
I suspected the first touch of the guest's memory, but a run on touched memory still had 85 ms there. In a smaller network the execution thread made no disk call. The cause is not found.

A limit of 4 MiB instead of 1 on the blocks with fast votes fails `resume_after_private_chains_on_links_of_100_mbit`. Its gain was not measured.

## Rejected by reasoning

| Option | Why |
|---|---|
| The leader signs its proposal before its sync, which saves 0.6 ms | No signature may leave before the voting record is durable |
| Fast votes without the leader's signature | f liars could then forge a fork against f honest supporters of a committed block |
| Followers store the leader's signature one append later | After a power loss of all, their reports could not be verified |
| Banks accept 3f replies of a tentative execution, which saves 10 ms | It needs undo in every table and index, and half as many replies again |
