# Where the time goes

## Problem

At 700,000 transfers/s the p99 was ten times its limit or more although no thread used more than 68% of a core, and a restart under national load once took 36 s where reading took 6.5.
Totals of latency and CPU could not say what either waited for.

## How the tables are made

`benchmarks/phases CASE` runs another benchmark with `RUST_LOG=info,phases=trace`, and joins the logs of all processes, which share one clock.

- **Calls.** Every process logs the same one request in 32, chosen by its digest. The script follows the reply that completed the quorum back to the request.
  The oldest call of a request stands for all of its calls, so the SDK's batching and the total are overstated by up to one interval between requests. The generator's own lag is left out.
  *Typical* is the mean of the calls between the 40th and the 60th percentile, and *slowest 1%* the mean above the 99th, which exceeds the p99.
- **Blocks.** Every replica logs each block's steps. Half of the replicas are four, and 90% are six.
- **Threads.** `/proc` is sampled every 100 ms for each thread's user, kernel and run-queue time, and for whether it is in a disk wait. Sending is part of the kernel time.
  A row is the busiest thread of that name in any replica, or in the load. Threads with under 0.4 cores in all are mostly left out here.
- **The limit** of a call is four one-way delays of 10 ms and two syncs of the run's median duration. That of a restart is reading its files from the idle disk with two reads in flight.

*Before* is aceb8a7c, which added these logs and precedes the speed changes of version 5. *After* is 930ec634. Both ran on one guest with 32 EPYC vCPUs, 125 GiB and one disk, with the logs and the sampler on.
*Steal* is the mean number of cores that its host withheld. Every run is listed, and every balance was right. The tables of blocks and threads show the run with the median p99.

## The full size: 60 GB, 70,000 transfers/s and a restart

`benchmarks/phases full-size`, one run, **after only**: an error in my script skipped the run before. Release 0.4 once had 26.6 s and a p99 of 61 ms. The steal was 0.7.

| | Measured | Limit | Ratio |
|---|---|---|---|
| A call: p50; p99; p99.9, ms | 49.1; 60.7; 71.9 | 41.6, with syncs of 0.8 | 1.18; 1.46; 1.73 |
| The restart, s | 27.8 | 20.6, to read 60.1 GB | 1.35 |

All 3.1 million transfers were answered, the longest commit gap was 44 ms, and a replica took at most 8.2 GB. Creating the state took 381 s, and starting all seven replicas from the one disk 121 s.

| A call, ms: typical; slowest 1% | After |
|---|---|
| SDK: batching and window | 2.0; 10.3 |
| SDK: credit | 0.0; 0.0 |
| Earlier attempts | 0.0; 0.0 |
| Signing, link, replica's socket | 10.7; 12.3 |
| Signature check, queue to ordering | 0.5; 2.4 |
| Pool, until the proposal | 1.3; 2.6 |
| Proposal: link and socket | 10.6; 11.9 |
| Bodies, sync, last vote | 2.6; 5.0 |
| Votes: link, until the commit | 10.6; 12.0 |
| Queue to execution | 0.1; 0.3 |
| Execution | 0.4; 1.2 |
| Queue to the bank's connection | 0.3; 0.7 |
| Last reply: link and SDK | 10.5; 10.7 |
| **In all** | 49.7; 69.4 |

| A block, ms from its proposal: median; p99 | Half of the replicas | 90% | The last |
|---|---|---|---|
| Received, after | 10.4; 11.1 | 10.5; 11.8 | 10.6; 13.4 |
| Voted, after | 12.3; 15.4 | 12.6; 16.5 | 12.9; 17.8 |
| Committed, after | 23.4; 30.0 | 23.6; 30.3 | 23.9; 260.3 |
| Executed, after | 23.9; 30.6 | 24.2; 31.2 | 24.6; 419.7 |

| Busiest thread, %: computing, kernel, awaiting a core, disk, asleep; cores of all such | After |
|---|---|
| bank | 20, 7, 9, 0, 63; 4.3 |
| checkpoint | 4, 0, 3, 0, 93; 0.2 |
| execution | 20, 6, 14, 0, 60; 1.6 |
| history | 1, 1, 4, 5, 89; 0.1 |
| ordering | 42, 16, 8, 0, 34; 3.1 |
| parallel | 30, 1, 3, 0, 66; 3.3 |
| recovery | 2, 7, 9, 41, 41; 0.3 |
| wal | 4, 5, 12, 28, 51; 0.6 |
| Load: bench-load | 16, 7, 20, 0, 57; 0.7 |
| Load: client | 19, 14, 10, 0, 57; 3.3 |

| The restart | Seconds | Busy cores | Busiest thread, % as above |
|---|---|---|---|
| Read and verify | 26.8 | 6.0 | recovery: 1, 11, 12, 66, 9 |
| Transfer what was missed | 0.7 | 3.2 | transfer: 38, 2, 5, 0, 55 |
| Execute the queued blocks, and vote | 0.1 | | |

**Calls mostly wait for the links,** which take 42 of the typical 50 ms. The leader used 3.2 cores and a follower 1.4. The restart waits for the disk.
**Why the last were last:** 42% of the slowest calls were in the second after the first, and 18% in the fifth; their largest extra wait is the SDK's batching. No replica stands out as the last voter or replier.
The last replica's 260 and 420 ms are probably the restarted one catching up, which no call awaits.

## Near saturation: 700,000 transfers/s

`benchmarks/phases saturation`. The limit is 41.8 to 43.2 ms, if cores are free. The runs were interleaved, with two runs before ahead of the first after, and other cases in between.

| | Before | After |
|---|---|---|
| p50, ms | 2,052, 308, 172 | 101, 104, 109 |
| p99, ms | Infinite, 924, 541 | 463, 435, 284: ten times the limit |
| Thousands saved per second | 352, 657, 689 | 691, 691, 691 |
| Unanswered | 110,641, 0, 0 | 0 |
| Steal | 4.2, 0.1, 0 | 0.1, 0, 0.5 |

| A call, ms: typical; slowest 1% | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 |
|---|---|---|---|---|---|---|
| SDK: batching and window | 1027.0; 2369.0 | 63.5; 59.0 | 48.8; 50.3 | 46.4; 183.3 | 43.1; 119.1 | 43.9; 118.7 |
| SDK: credit | 32.5; 27.2 | 1.6; 3.1 | 0.0; 8.4 | 0.0; 21.5 | 0.0; 10.0 | 0.0; 24.2 |
| Earlier attempts | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 |
| Signing, link, replica's socket | 85.6; 15.5 | 14.0; 820.2 | 11.2; 50.7 | 11.5; 37.2 | 11.7; 16.5 | 12.1; 16.9 |
| Signature check, queue to ordering | 3.2; 1.8 | 3.2; 0.7 | 1.6; 4.1 | 1.4; 5.6 | 0.9; 6.1 | 1.6; 2.2 |
| Pool, until the proposal | 655.9; 5711.2 | 35.8; 58.2 | 16.4; 206.0 | 10.0; 47.4 | 12.8; 55.5 | 8.4; 15.2 |
| Proposal: link and socket | 18.9; 12.2 | 16.4; 13.3 | 14.6; 16.6 | 12.2; 11.2 | 12.4; 18.9 | 12.6; 13.2 |
| Bodies, sync, last vote | 21.3; 6.0 | 11.1; 4.7 | 7.2; 7.3 | 4.8; 11.0 | 4.9; 42.2 | 4.4; 7.3 |
| Votes: link, until the commit | 26.8; 16.6 | 19.7; 13.1 | 18.5; 24.6 | 19.2; 32.8 | 19.4; 21.9 | 14.7; 19.9 |
| Queue to execution | 327.1; 174.6 | 132.8; 156.4 | 54.8; 258.1 | 4.2; 72.7 | 4.3; 82.5 | 13.0; 25.3 |
| Execution | 7.8; 4.9 | 5.0; 1.2 | 4.0; 5.1 | 4.9; 5.4 | 5.1; 3.7 | 5.9; 7.8 |
| Queue to the bank's connection | 0.8; 0.5 | 1.1; 0.2 | 1.1; 0.4 | 0.8; 0.5 | 0.9; 0.4 | 1.1; 0.4 |
| Last reply: link and SDK | 31.6; 12.4 | 13.2; 11.6 | 11.0; 11.7 | 11.6; 30.7 | 11.0; 15.8 | 11.5; 17.9 |
| **In all** | 2238.5; 8352.0 | 317.3; 1141.6 | 189.2; 643.3 | 126.9; 459.3 | 126.4; 392.6 | 129.2; 269.0 |

| A block, ms from its proposal: median; p99 | Half of the replicas | 90% | The last |
|---|---|---|---|
| Received, before | 11.0; 22.2 | 12.4; 31.5 | 14.4; 46.8 |
| Received, after | 11.3; 20.6 | 12.0; 32.0 | 13.0; 43.2 |
| Voted, before | 14.3; 38.2 | 17.0; 53.0 | 20.0; 75.7 |
| Voted, after | 14.1; 45.1 | 15.4; 59.3 | 16.9; 77.4 |
| Committed, before | 35.6; 90.5 | 39.6; 204.9 | 44.9; 589.0 |
| Committed, after | 37.5; 99.6 | 39.0; 109.4 | 52.4; 119.9 |
| Executed, before | 174.3; 423.3 | 317.1; 618.6 | 386.2; 696.7 |
| Executed, after | 49.3; 220.7 | 61.1; 297.5 | 89.5; 315.3 |

| Busiest thread, %: computing, kernel, awaiting a core, disk, asleep; cores of all such | Before | After |
|---|---|---|
| bank | 17, 7, 21, 0, 55; 6.4 | 18, 5, 15, 0, 62; 6.4 |
| checkpoint | 29, 1, 60, 0, 10; 2.1 | 19, 0, 42, 0, 38; 1.4 |
| execution | 56, 3, 41, 0, 0; 4.0 | 56, 2, 34, 0, 8; 4.0 |
| history | 8, 3, 21, 16, 52; 0.8 | 7, 1, 17, 11, 63; 0.6 |
| ordering | 39, 14, 34, 0, 13; 3.0 | 43, 16, 25, 0, 16; 3.4 |
| verifier | 3, 1, 20, 0, 76; 0.1 | 9, 2, 30, 0, 60; 0.5 |
| wal | 6, 4, 11, 33, 46; 0.7 | 5, 3, 10, 35, 46; 0.6 |
| Load: bench-load | 38, 3, 36, 0, 23; 2.1 | 37, 4, 34, 0, 24; 2.1 |
| Load: client | 37, 18, 21, 0, 24; 4.2 | 40, 21, 17, 0, 22; 5.0 |

**Threads wait for cores.** Before, the busiest execution thread never slept, so a typical call queued for it for 55 to 327 ms. Now that is 4 to 13 ms, and the largest wait is the SDK's batching. The processes still use about 24 cores.
**Why the last were last:** after the changes, 74 to 100% of the slowest calls were in the first second, in which the load steps up from nothing. So this p99 describes that step; a longer run was not made.
The slowest 1% are only 3 to 31 or so large requests, so their phases vary much between runs.

## A restart with 25 million accounts at 200,000 transfers/s

`benchmarks/phases national`, each run on a copy of one state. The order was before, before, after, before, after, after. Every call was answered, and the longest commit gap was 45 ms.

| | Before | After | Limit |
|---|---|---|---|
| Read and verify the image, s | 2.2, 2.8, 2.3 | 2.0, 2.1, 2.6 | 3.7 to 4.3 for both: 10.6 GB |
| Replay the records | 7.1, 8.3, 7.3 | 6.3, 6.5, 7.8 | |
| Transfers | 1.2, 1.6, 1.3 | 1.4, 1.3, 1.6 | 0.9, at 350 MB/s |
| Execute the queued blocks | 1.5, 4.3, 1.8 | 0.4, 0.2, 0.2 | |
| **Ready** | **11.9, 16.9, 12.6** | **10.1, 10.1, 12.2** | **About 4.9** |
| First vote, from when the sampler saw the process | 11.8, 18.1, 12.4 | 10.0, 10.0, 12.1 | |
| The banks' p50, ms | 55, 58, 56 | 57, 57, 60 | 42 |
| Their p99 | 118, 427, 153 | 81, 83, 100 | 42 |
| Their p99.9 | 162, 511, 205 | 99, 102, 155 | 42 |
| Steal | 0, 0.2, 0 | 0.1, 0.1, 0.5 | |

| The restart: busy cores; its busiest thread, % as above | Before | After |
|---|---|---|
| Image and records | 6.4; parallel: 16, 6, 20, 52, 5 | 7.2; recovery: 4, 8, 13, 65, 10 |
| Transfers | 3.6; parallel: 31, 4, 11, 22, 31 | 3.7; parallel: 33, 4, 8, 0, 55 |
| Queued blocks | 3.5; execution: 61, 14, 10, 20, 0 | Too short to sample |

| A call, ms: typical; slowest 1% | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 |
|---|---|---|---|---|---|---|
| SDK: batching and window | 4.7; 61.6 | 5.9; 42.8 | 5.1; 56.9 | 5.3; 27.4 | 4.6; 41.1 | 5.8; 51.5 |
| SDK: credit | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 |
| Earlier attempts | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.1 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 |
| Signing, link, replica's socket | 10.9; 10.8 | 11.1; 11.1 | 10.9; 10.7 | 11.8; 12.1 | 11.8; 12.6 | 11.9; 12.1 |
| Signature check, queue to ordering | 1.0; 0.9 | 1.1; 5.0 | 1.0; 1.9 | 1.0; 1.2 | 0.8; 1.4 | 1.0; 1.4 |
| Pool, until the proposal | 1.5; 1.8 | 1.6; 138.0 | 1.4; 19.8 | 2.6; 4.5 | 3.0; 4.6 | 3.3; 4.1 |
| Proposal: link and socket | 11.4; 11.5 | 11.4; 17.3 | 11.3; 11.2 | 11.0; 11.5 | 11.0; 11.3 | 11.2; 11.9 |
| Bodies, sync, last vote | 3.6; 4.2 | 4.5; 8.2 | 3.6; 4.1 | 3.3; 5.0 | 3.3; 5.5 | 3.7; 6.9 |
| Votes: link, until the commit | 11.5; 17.1 | 11.6; 22.2 | 11.5; 12.7 | 10.9; 11.7 | 10.7; 11.9 | 11.0; 12.5 |
| Queue to execution | 1.1; 26.0 | 1.4; 163.3 | 1.0; 58.5 | 0.2; 1.9 | 0.2; 1.1 | 0.5; 5.9 |
| Execution | 1.2; 2.4 | 1.3; 19.3 | 1.2; 9.2 | 2.4; 3.4 | 2.0; 3.6 | 2.7; 3.9 |
| Queue to the bank's connection | 0.3; 0.6 | 0.4; 0.7 | 0.3; 0.7 | 0.3; 0.9 | 0.3; 1.0 | 0.4; 1.0 |
| Last reply: link and SDK | 10.7; 10.7 | 10.9; 11.8 | 10.9; 11.4 | 10.9; 10.9 | 10.8; 11.2 | 10.9; 11.2 |
| **In all** | 57.9; 147.6 | 61.2; 439.7 | 58.2; 197.3 | 59.7; 90.4 | 58.5; 105.3 | 62.3; 122.3 |

| A block, ms from its proposal: median; p99 | Half of the replicas | 90% | The last |
|---|---|---|---|
| Received, before | 10.5; 12.5 | 10.8; 14.4 | 11.2; 17.2 |
| Received, after | 10.6; 12.1 | 10.8; 13.1 | 11.0; 14.4 |
| Voted, before | 12.7; 17.1 | 13.5; 20.1 | 14.4; 23.9 |
| Voted, after | 12.9; 18.3 | 13.4; 20.0 | 13.8; 22.0 |
| Committed, before | 24.9; 35.5 | 25.5; 37.2 | 26.4; 1063.2 |
| Committed, after | 24.2; 33.5 | 24.4; 34.4 | 24.8; 41.4 |
| Executed, before | 27.0; 126.3 | 28.3; 173.7 | 30.0; 2719.4 |
| Executed, after | 25.8; 37.5 | 26.2; 40.3 | 26.7; 131.7 |

| Busiest thread, %: computing, kernel, awaiting a core, disk, asleep; cores of all such | Before | After |
|---|---|---|
| bank | 20, 6, 14, 0, 60; 5.0 | 18, 6, 8, 0, 68; 4.4 |
| block_read |  | 0, 1, 1, 3, 95; 1.1 |
| checkpoint | 26, 0, 17, 0, 57; 1.8 | 23, 1, 8, 0, 68; 1.6 |
| execution | 39, 4, 24, 0, 33; 3.0 | 38, 4, 12, 0, 46; 2.8 |
| history | 3, 2, 7, 9, 78; 0.4 | 3, 2, 7, 6, 82; 0.3 |
| index | 15, 1, 2, 3, 79; 0.9 | 13, 1, 1, 2, 83; 0.8 |
| ordering | 43, 17, 22, 0, 18; 3.3 | 39, 16, 11, 0, 34; 2.7 |
| parallel | 6, 2, 7, 15, 70; 1.8 | 15, 1, 3, 0, 81; 1.8 |
| recovery | 2, 1, 7, 6, 83; 0.3 | 4, 3, 8, 20, 66; 0.3 |
| wal | 6, 6, 15, 29, 43; 0.7 | 4, 3, 11, 22, 60; 0.5 |
| Load: bench-load | 23, 5, 29, 0, 43; 1.1 | 23, 7, 23, 0, 47; 1.2 |
| Load: client | 28, 16, 14, 0, 42; 3.6 | 27, 16, 10, 0, 47; 3.5 |

**The restart is at 2.1 times its limit.** Its one reading thread is on the disk for two thirds of the load, beside seven cores of verification.
**Why the last were last:** before, 58 to 100% of the slowest calls fell into seconds 20 to 22, the start of the burst, and queued for execution. Now no second has over 21% of them, and their one large wait is the SDK's batching.
The [earlier single runs](restart-under-load.md) had a p99 of 239 to 358 ms, on another host and without the changes for saturation. These runs do not separate those two causes, and half speed was not repeated.

## Against release 0.4

6ef87c41 and e2564eed, in three alternating runs on another such guest, without the logs. Every call was answered, no check failed, and the steal was at most 0.6. Times are in ms.
*Restarts* is `heronfield-testkit chaos --shipped-binary --faults benchmarks/faults/restarts-32-s.csv --rtt-ms 20 --rate 70000 --duration 32`. The `bulk` cases have `--retention 1GB`.

| Case | Figure | 6ef87c41 | e2564eed | Ratio of the medians |
|---|---|---|---|---|
| Restarts | p50 | 46.6, 46.9, 46.8 | 46.6, 46.7, 46.8 | 1.00 |
| | p99 | 56.7, 54.9, 54.4 | 54.1, 54.3, 56.4 | 0.99 |
| | p99.9 | 86.5, 87.5, 88.4 | 86.8, 84.9, 86.8 | 0.99 |
| | Commit gap | 46, 44, 57 | 56, 55, 45 | **1.20** |
| | Busy cores | 15.0, 15.4, 15.0 | 14.7, 14.8, 15.2 | 0.99 |
| Restarts with `--profile payments` | p50 | 50.7, 50.3, 51.4 | 50.5, 51.1, 51.4 | 1.01 |
| | p99 | 70.5, 67.8, 74.9 | 65.8, 68.5, 70.3 | 0.97 |
| | p99 over that of `month-end` | 1.29 | **1.26** | |
| | p99.9 | 109, 96, 100 | 100, 98, 102 | 1.01 |
| | Commit gap | 58, 57, 43 | 64, 57, 61 | **1.07** |
| | Busy cores | 21.9, 21.6, 21.9 | 20.1, 19.9, 20.0 | 0.92 |
| `measure month-end:70000:8`, no delay | p50 | 6.2, 5.6, 5.9 | 5.9, 5.6, 5.3 | 0.95 |
| | p99 | 12.6, 20.4, 11.7 | 11.6, 10.5, 9.7 | 0.83 |
| | Peak memory, MB | 811, 815, 823 | 814, 822, 818 | 1.00 |
| `measure bulk:1500000:5` | p50 | 9.1, 9.3, 14.7 | 10.8, 11.1, 10.9 | **1.17** |
| | p99 | 23.9, 24.1, 285 | 22.5, 22.5, 24.2 | 0.93 |
| | Commit gap | 13, 9, 120 | 16, 15, 19 | **1.23** |
| `measure bulk:2200000:5` | Thousands saved per second | 1,891, 1,808, 1,975 | 2,022, 1,841, 2,114 | 1.07 |
| | p99 | 1,518, 2,070, 887 | 726, 1,744, 207 | 0.48 |
| | Commit gap | 17, 17, 16 | 22, 361, 14 | **1.29** |

The gaps through restarts fall near 45 or 56 ms in both builds, so three runs show no difference. The median of `bulk` is probably the price of [wider block intervals](saturation.md); that was not tested, nor was the gap of 361 ms examined.

## Outages

`benchmarks/degrade outage-paused leader-paused`, alternating. The state of 60 GB was being written on one core during the first three runs and part of the fourth, and the steal differs too much for a verdict.

| Case | Figure | Before | After |
|---|---|---|---|
| No quorum for 25 s | Seconds to drain | 3.5, 3.8, 10.2 | 2.7, 13.0, 4.1 |
| | First commit, ms | 779, 1,008, 727 | 755, 694, 911 |
| | Longest stall of a bank, ms | 974, 706, 1,967 | 864, 3,538, 1,050 |
| | Ordered twice, %; view changes | 5.2, 6.7, 14.8; one each | 0.8, 1.2, 0.7; none |
| | Steal | 0, 0, 3.3 | 0, 3.7, 2.0 |
| The leader is paused | Commit gap, ms | 200, 200, 203 | 211, 258, 200 |
| | Later p99, ms | 56, 58, 81 | 57, 158, 83 |
| | Steal | 0, 0.1, 1.3 | 0, 3.1, 4.5 |

## Catching up, statements, the gateway and files

`docs/performance.md` has these runs of 930ec634, without a comparison. Catching up verified for 3.2 s and transferred for 9.6 s; format 1's 14.0 to 15.9 s are from another machine.
The gateway's three runs had a p50 of 46.1, 46.1 and 46.0 ms beside the SDK's 45.4, 45.3 and 45.3, and a p99 of 49.5, 49.7 and 49.3 beside 48.5, 48.4 and 48.4.
A million CSV rows took 17.6 s, of which parsing takes 2.1. Release 0.4 took 17.9 s on a busy Xeon guest, but format 1 took about 5 s without today's checks for repeated payments. That was not examined.

## The first table

700,000/s at aceb8a7c, one run on 32 Xeon vCPUs that other work shared. The limit was 41.9 ms.

| Phase of a call, ms | Typical | Slowest 1% |
|---|---|---|
| SDK: batching and window | 99.8 | 4981.1 |
| SDK: credit | 10.1 | 48.1 |
| Earlier attempts | 0.0 | 0.0 |
| Signing, link, replica's socket | 14.3 | 22.9 |
| Signature check, queue to ordering | 3.0 | 2.0 |
| Pool, until the proposal | 235.8 | 283.0 |
| Proposal: link and socket | 19.1 | 10.2 |
| Bodies, sync, last vote | 33.2 | 74.0 |
| Votes: link, until the commit | 41.2 | 45.9 |
| Queue to execution | 152.2 | 239.4 |
| Execution | 10.4 | 9.2 |
| Queue to the bank's connection | 1.1 | 0.0 |
| Last reply: link and SDK | 21.0 | 11.7 |
| **In all** | 641.0 | 5727.4 |

The busiest execution thread computed for 66% of the time and awaited a core for 32%. All of the slowest calls were in the last second. [Latency near saturation](saturation.md) follows that up.
