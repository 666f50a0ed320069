# One window type, and reports instead of guesses

## Problem

The leader had four backlogs, a window per link with reservations and probes, an inline policy with seven constants and a lane credit, each
feeding the others. Under overload it answered 57 to 70% of its capacity, and with two slow disks in the quorum the p50 was 2.6 s. A trace of
the leader every 500 ms, of which limit was closed and where the bytes went, showed these causes:

| Cause | Evidence |
|---|---|
| A full uplink stopped every request, even those that all followers had | Operations per 500 ms swung between 244,000 and 1,114,000 |
| The pool refused at a threshold, so each replica refused different requests | 13% of each downlink carried refused requests, and followers fetched what the leader had accepted |
| A follower read 32 KiB per connection every 2 ms | A flooding bank reached followers later than the leader, whose uplink then carried up to 68 MB/s of fetches |
| The window up to execution ignored sync times | With slow disks it was closed most of the time |
| The SDK's window grew by a fifth per round trip at a latency of 1.2 s, and pacing added 500 ms | p99 4.0 s after the leader was fixed |
| The simulator synced once per checkpoint, where the runtime batches | The run-ahead grew without end. This one was not in the product |

## Design

`docs/dissemination.md` and `docs/protocol.md` have the rules. Followers report what they hold, and one `DeliveryWindow` bounds the leader's uplink,
its queue up to execution, and each session.

A window of "a minimum plus what was recently acknowledged" had [failed before](saturated-links.md), because each block took the whole window.
It failed again here, with a view change at 250 Mbit/s, until a block was limited to 1 MiB of copies.

## Each step

Simulator, 1,800 banks, seed 1, one run each. Each row includes those above it, and other work landed between them. The capacity was measured once, before: 1,839,000 calls/s.
The later rows exceed it, so it has risen too.

| Step | `overload`, calls/s (lowest fair share) | `flood` | `slow-follower-disks`, p50 / p99 in s |
|---|---|---|---|
| Before | 1,286,000 (0.32) | 1,057,000 | 2.68 / unanswered |
| Two windows, reports, and the simulator's batching | 1,330,000 (0.00) | 1,453,000 | |
| Equal shares of the pool; large broadcasts wait 250 ms before they are relayed | 2,057,000 (0.62) | 1,458,000 | 1.44 / 3.95 |
| No input interval while input is unread; the SDK's window; pacing up to 150 ms | | 2,064,000 | 1.27 / 1.94 |

`full-links` went from 379,000 to 441,000 calls/s. On real processes, `benchmarks/degrade follower-syncs-300-ms` had a p99 of 8.3 s before, and 2.03 and 2.05 s after the last row.
All slow calls were in the first three seconds. Eight syncs instead of four in the leader's target, together with a session that keeps sending for 500 ms of silence, gave 1.41 s, and 1.78 s beside builds.

## On separate machines

Seven 8-core replicas, 1 Gbit/s, 20 ms round trips, `month-end` from idle for 12 s, with up to 1.7 cores of steal per replica. The first four runs alternated.
Every run of this version changed the view once, after about a second, which the p99 includes.

| Offered | Version | Saved/s | p50 / p99, ms |
|---|---|---|---|
| 600,000/s | 0.1 | 594,000; 593,000 | 144 / 562; 142 / 841 |
| | This | 593,000; 595,000 | 123 / 1,027; 125 / 1,007 |
| 800,000/s | This | 776,000 | 449 / 2,150 |
| 2,400,000/s | Before | 545,000 | |
| | This, for 20 s; an earlier step | 612,000; 653,000 | |

In an earlier sitting, 0.1 had 116 / 532 ms and two earlier steps 110 / 833 and 127 / 852.

At 2,400,000/s the limit is execution. Fair queuing moves the load from the eight largest banks, which got 12,000/s each, to the 1,550 smallest, which got 96% of their rate
in small requests. I think that this mix costs execution more per transfer, but did not profile it.

## Tried and dropped

| Option | Result |
|---|---|
| Charge the uplink only for bodies that are sent | The first withheld broadcasts were fetched by all followers at once, and an honest leader lost its view in two tests. Presumed copies now count too |
| Relay a large broadcast as soon as its report is overdue | The second copies took a sixth of the followers' full downlinks |
| One shared bound on unexecuted lanes | Two faulty followers filled it with short requests that declare 4,096 operations, and tripled the p99 |
| A pacer of half the queueing delay plus the standing queue, with one constant less | 40,000 instead of 34,000 requests/s in the simulator. On separate machines the medium banks' p50 was 19 ms above the others', against 6 ms |
| A pacer that uses only the recent minimum | p50 76 against 72 ms on a noisy host: no evidence either way |
| Direct requests only up to 512 bytes | At 600,000/s, p50 171 against 127 ms: the banks' machines send seven copies |
| A session that always starts from one batch | From idle to 600,000/s, the largest bank's p99 was 0.5 to 1.2 s against 0.4 s. The burst now follows the latency |
| A session that may exceed its window by one request | Half of the calls timed out at 2 s per request |
| 150 ms more in the target up to execution | No gain under overload, where execution itself is the limit |
| Ignore a repeated fetch whose answer is queued | Removed: it never had a measured gain |

## Left open

- A bank whose own link suddenly falls far below its rate stalls for 10.5 s in `full-bank-links`, as before: requests that have timed out stay in its sockets. From latency alone,
  the first second of that looks like slow disks, where the bank must keep sending. The cure needs the sockets' queue as a signal.
- The window follows the leader's own execution. When three followers execute more slowly, the run-ahead bound throttles instead, and they reply half a second late.
  When the leader is the slowest, it holds the others back. Reports could carry the executed height instead.
- A bank or follower that withholds a body still causes one fetch, about 35 ms, every 2 s.
