# The SDK's cost per request

## Problem

At 70,000 transfers/s of `month-end`, the SDK and the generator take 5.3 cores of a quiet 32-core EPYC guest, for about 31,000 requests/s. The goal was half of that.

A profile on a busy host is flat: 46% kernel, of which 18 points are context switches; 7% Ed25519; 6% allocation; the rest is spread over cache misses on 12,600 connections.
The generator's own threads are 17%.

## Tried

Cores of SDK and generator, three alternating runs of 6 s each, 500,000 accounts, 20 ms round trips.

| Change | Cores | p99 ms |
|---|---|---|
| None, 11 network threads | 5.34, 5.30, 5.35 | 69, 59, 54 |
| A: validate a submission without allocating | 5.32, 5.19, 5.17 | 56, 52, 54 |
| A and B: new calls wait for the input interval (0.4 ms) instead of waking the thread | 4.78, 4.55, 4.73 | 55, 53, 54 |
| 4 network threads | 4.14, 4.11, 4.06 | 79, 78, 76 |
| A, B and 4 threads | 3.85, 3.59, 3.69 | 75, 76, 69 |

A and B are shipped. B applies only to a thread with 32 or more clients, so a bank with one session gains only A, which is within the noise of one run.

Fewer threads are rejected: they add over 20 ms to the p99, probably because each is then busy for most of the time.

## Not reached

The gain is 12%, not 50%. What remains is per message: one send, f+2 receives and one signature for each request of 2.3 transfers.
Only fewer requests or fewer replies would change that, and both cost latency. Skipping the timers for replies that complete no quorum was not built: those functions are 4% of the profile, mostly cache misses that counting the reply would take over.

## The roofline, and a second profile

A request needs one signature (11 µs), one send with its loopback delivery (9 µs) and four receives (about 3 µs each). With 1 µs per operation, 31,000 requests/s are about 1.1 cores, against 4.7 measured.

At 50,000/s on a busy host, the network threads were 83% of the samples and the generator's threads 15%. No function has over 5%, except the context switch:

| Part | Share of the samples |
|---|---|
| Context switches; a third is the generator, which sleeps before each arrival | 15% |
| Other kernel time, spread over TCP, `epoll` and locks | 31% |
| Ed25519 | 7% |
| The session's timers, window and queue | About 7% |
| The event loop, mostly cache misses on its connections | 4% |
| Allocation | 4% |

A reply that completes nothing now skips the session's timers, and the window tests its burst before its deliveries. Those functions were about 4% of the samples, and the gain was not timed.
**Half is not reached,** and no local change would reach it. It needs fewer wake-ups or fewer replies, which add latency, or replies as datagrams that one call receives for many sessions.
