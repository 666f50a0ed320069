# One retry timer and one window in the SDK

## Problem

After 25 s without a quorum, banks stalled for up to 12 s more. The session signed every batch in flight again every 4 s, and
each copy had a new digest, so all were ordered. It kept sending during the outage, and afterwards dropped calls whose remaining
time was below a retry timeout that the outage had inflated. Five timeouts, postponement, suspension and a window that
cancelled its own signal had 38 named constants between them. There are now 18; `docs/protocol.md` has the rules.

Every figure is one simulated run with seed 1, under the replicas' forwarding and leader monitor of that time. *Full* is
`simulate --cases` with its defaults: 1,800 banks at 70,000/s. *Quarter* adds `--banks 450 --rate 17500 --cores 1 --mbit 250`.
The measured capacity, from which overload and the limit for draining derive, varied by a factor of two between similar versions
at quarter size, so small differences under overload mean nothing.

## Result, at full size

| Case | Before | After |
|---|---|---|
| `power-outage`: bank stall, drain, ordered twice, dropped | 11.7 s, 17.8 s, 31%, 118,951 | 0.81 s, 2.3 s, 0.7%, 0 |
| `paused-quorum` | 1.76 s, 6.5 s, 37%, 0 | 0.69 s, 2.5 s, 1.6%, 0 |
| The same for 180 s at 25,000/s | Not run | 2.4 s, 6.0 s, 1.5%, 619,643 |
| `steady`: p50, p99 | 56, 58 ms | 56, 58 ms |
| `full-links`: calls/s, lowest fair share | 263,000, 0.65 | 231,000, 0.48 |
| `flood` | 874,000, 0.99 | 1,054,000, 0.95 |
| `overload`, the second with the window and the route's weight of an earlier step | 1,268,000, 0.31 | 1,523,000, 0.31 |
| `full-bank-links`: calls/s, bank stall | 38,900, 10.1 s | 39,000, 9.4 s |
| `slow-bank-links`, quarter: p99, bank stall | 1.59 s, 2.4 s | 1.56 s, 1.4 s |

Only the two outages of 25 s and `full-links` include the last change, which ignores an outage's latency when choosing the route.
Before it and a rebase, `paused-quorum` had a stall of 1.09 s and `full-links` gave 331,000/s, so neither result is robust.

## Real processes

`chaos` with 1,800 banks and 20 ms round trips, before that last change, with assertions on and on eight cores that builds shared.
Three replicas paused for 25 s at 25,000/s: no violation and no unanswered call, a bank stall of 3.8 s, drained in 5.5 s.
Without a fault, at 20,000/s, in alternating runs:

| | p50, ms | p99, ms | Processor seconds |
|---|---|---|---|
| Before | 94, 98, 95 | 162, 226, 167 | 119, 106, 108 |
| After | 85, 87, 84 | 170, 267, 138 | 112, 109, 111 |

## Each change by itself

`power-outage`, quarter. Each middle row takes one change out of the final version.

| Version | Bank stall, s | Drain, s | Ordered twice |
|---|---|---|---|
| Before | 2.41 | 6.3 | 84% |
| The window stays open while nothing is answered | 1.05 | 1.8 | 9.5% |
| Every batch is signed again after 4 s | 0.81 | 1.5 | 1.4% |
| A batch is open for 600 ms, not a sixteenth of the timeout | 0.87 | 2.1 | 0.2% |
| Final | 0.80 | 1.5 | 1.0% |

## Options

| Option | Result | Kept |
|---|---|---|
| Sign an overdue direct request again as a broadcast, which needs no change in the replicas | Ordered twice: 11% after a power outage and 10% under overload, quarter | No |
| The same, at first only for the oldest | 15% and 4.9% | No |
| Send the same bytes to the followers | 3.4% and 0.5% | Yes |
| Replicas remember committed direct requests | `slow-bank-links`: from 6.7% ordered twice to 0.3%. Each follower had forwarded its late copy | Yes |
| Reconnects are evidence only for the oldest broadcast; redial after 400 ms instead of 800 | Measured together, full `power-outage`: from 7.2% to 1.4%, and the stall from 1.10 to 0.70 s | Yes |
| Count a latency only up to the retry timeout, so that an outage cannot inflate it | The pacer and the window then saw overload seconds late: 341,000 against 494,000 calls/s, quarter | No: an inflated timeout drops nothing any more |
| No suspension of direct requests at all | I expected it to be dispensable. `full-links` fell to 208,000/s: direct bodies fill the leader's uplink | No |
| Broadcast whenever the latency shows a queue | 431,000/s, the best figure. Rejected by reasoning only: where processors are the limit, broadcasts cause the queue that sustains them | No |
| Broadcast while direct requests were slower than broadcasts | 231,000 to 378,000/s over several versions | Yes |
| Count a direct latency only up to the retry timeout, so that broadcasts end soon after an outage | 216,000/s | No: a latency above 3 s is ignored |
| A stalled session may send one more broadcast | `full-links` 284,000 against 331,000/s; `paused-quorum` drained in 2.2 against 2.6 s | No |
| Double the window below 1.5 s and halve it above | It overshot, and 14% of the capacity went to calls that had timed out, in a unit test | No: the gain falls with the latency |
| A call that times out in flight only halves the window | The request stays queued but uncounted: 10% of the capacity was left | No: it resets the window |
| Replicas announce readiness and views | Not built: with a closed window, polling costs two messages per second and request | No |

## Left open

[Later work](sdk-failover.md) addressed the first two.

- Draining takes 2.3 to 2.5 s against a limit of 2.1 s.
- In 180 s the largest bank exceeds `max_queued_bytes`, and the session refuses its further calls. Afterwards the small banks'
  backlog, 11,000 direct requests, queues at the leader. An initial window of 128 KiB gave a stall of 1.8 s instead of 2.4.
- The initial window takes 14 s to broadcast over 2 Mbit/s, so a bank behind such a link still stalls once.
- Queries have their own timer, because they bypass the queue and may get many replies.
