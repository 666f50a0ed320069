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
  A row is the busiest thread of that name in any replica, or in the load.
- **The limit** of a call is four one-way delays of 10 ms and two syncs of the run's median duration. That of a restart is reading its files from the idle disk with two reads in flight.

## A first table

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
