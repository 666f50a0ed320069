# What banks wait for after a leader change or an outage

Unless stated otherwise, each figure is one run with 1,800 banks, 70,000/s and 20 ms round trips.

## Problem

With a paused leader the commit gap was 208 ms, but the slowest call took 766 ms. Grouping the history by start time showed three causes:

| Slow calls | Cause |
|---|---|
| 220 ms, for seconds afterwards | An idle bank learned of a view only from a reply, so it sent to the old leader and waited for its timer |
| 560 to 760 ms | A broadcast that had waited for the view change raised the retry timeout, also for requests in flight |
| Up to 50 ms more, in the next 100 ms | The pacer and the router took the gap for a queue |

After a kill, every request in flight went to six followers, which verified and refused it, and all banks returned to broadcasts.

## Options

| Option | Result | Kept |
|---|---|---|
| Every replica announces each view, and a bank waits for f+1 | Not built: 10,800 messages at the view change | No |
| The new leader sends its timeout certificate | Not built: five signature checks per bank | No |
| A bank moves on to the next leader if the old one disconnects or says that it has left. A claim to a later view only adds a receiver | A liar gains a copy of the direct requests, and delays none | Yes |
| The new leader always claims its view | Ideal in the simulator. On separate machines that carry about 50,000 packets/s, the slowest calls of a kill or stop took 220 ms, against 180 before and 150 to 175 for release 0.1. The view began equally early, so I suspect its 1,800 packets | No |
| It claims the view only if the old leader has neither disconnected nor handed over | The p99 of the worst second of a kill, stop, kill and stop was 195, 147, 129 and 133 ms, against 232, 195, 227 and 319, and 166, 159, 169 and 171 for release 0.1. The hosts were quieter in this run, but one second without a fault had 439 ms | Yes |
| A request keeps the retry timeout of its signing | Two silent leaders, simulated with 200 banks: the slowest call fell from 739 to 408 ms | Yes |
| The pacer and the router ignore a latency that spans a leader change | Shown only by a unit test | Yes |
| The timer's periods double | Removed: replies and reconnects now reset the timer | No |
| One broadcast in 256 requests instead of 49 | Having none at all saved 0.8 of 17 cores and 0.7 ms of p99 | Yes |

In the simulator, with 200 banks and a normal latency of 54 ms, the slowest call takes the commit gap plus 53 ms after a kill, a stop or a pause.
With two silent leaders it is the gap plus 185 ms: a request that names both as repliers must be signed again. On real processes on a
busy machine, a paused leader gave a gap of 238 ms and a slowest call of 362 ms. On a far busier one they were 214 and 503 ms, and
269 and 562 ms with two silent leaders.

## Withheld replies

f+2 repliers tolerate one liar. Two that answered only broadcasts were named again after each failure, and raised the simulated p99 from 59 to 540 ms.
A session now names 2f+1 for ten minutes after such a failure, so they delay its calls once in that time. Counting requests instead of
time would let them delay 2% of a busy bank's calls.

## Outages

The *stall* is the longest time without an answer for one bank, from the first commit on. The goal is 1 s.

| Simulated, 180 s of pauses at 25,000/s | Stall, s | Drain, s |
|---|---|---|
| A queue of 128 MiB; 32 MiB had refused 620,000 calls | 1.22 | 3.6 |
| Also the route follows the bytes that wait, not those of one batch | 1.11 | 3.4 |
| Also the window restarts from one request, in two variants | 0.66, 0.75 | 3.3, 3.5 |

The small banks had released 15,000 requests at their first answer. The [window's burst](delivery-windows.md) now has that effect, and replaced both variants.
It must follow the age of the batch: a request that is signed again after a reconnect has a short latency.

| Separate machines, 25 s | Stall after pauses, s | After a power loss, s | Banks over 1 s after the power loss |
|---|---|---|---|
| A window of 512 KiB | 1.9 | 2.2 | |
| From one or two batches | 1.1 | 2.0 | 47 |
| From one request, and never a burst | | 1.5 | 3 |
| Also a target latency of 0.7 s instead of 2.5 | | 2.4 | 4 |
| Also batches of 16 KiB | 1.9 | 1.2 | 4 |
| Kept: from one request, with a burst at low latency, which sudden load needs | 1.4 | 2.9 | 14 |

With the last, the drains took 4.6 and 3.7 s against limits of 4.4 and 4.7. No call was dropped, and at most 0.4% were ordered twice.

## Left open

- That stall misses the goal. In the last row, every bank over 1 s is among 242 that share one machine, whose 1 Gbit/s needs 3 s for their broadcasts.
  A few connections close meanwhile, probably at the 900 ms silence timeout. The other banks' stall was at most 0.8 s.
- With all processes on eight shared cores at 25,000/s, the stall was 1.7 to 2.0 s in three variants. In an earlier run the ten longest stalls all belonged to one of the load generator's threads.
- Queries keep their own timer. It runs in the caller's task and covers a read of history, which the session's latency does not predict.
