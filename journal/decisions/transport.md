# Transport and threads

**Problem.** A broadcast request is seven TLS messages out and seven back, on 12,600 connections. The
hardware survey put one message at 19 µs and a tokio sleep of 0.1 ms at 1.1 ms, against latency
targets of 3 to 7 ms. Reconnecting banks, floods and slow readers must not delay consensus.

Figures are from a 32-core machine that was running builds and other clusters (load average 20 to
110), where a core did about half the work of the survey's. Preemption enlarges batches and so
lowers the cost per request; the tables use the runs whose p99 shows little of it. Read ratios, not
absolute values, and no latency here is a benchmark result.

## Structure

| Decision | Alternative, not built | Why |
|---|---|---|
| mio and rustls directly, with a handler on the loop's thread | tokio, a task per connection | The end of an iteration is the natural batch for signatures and writes, and a `timerfd` gives sub-millisecond timers. |
| Ordering runs on the consensus loop | Its own thread behind a queue | Two thread switches fewer per phase, and no peer queue to bound: TCP holds a flood. Its TLS work and its checks of votes share one thread; the requests that a leader sends inline took over half of it, and moved to verifier threads. |
| Handshakes on other threads, replicas first | Handshakes on the loops | 1,800 handshakes are 0.8 s of one core. |
| All connections of a bank on one loop | Round robin | Reply routing and per-bank limits need no shared table. |
| The receiver injects delay, below TLS | The sender | A killed sender cannot delay its own close. |
| Banks get heartbeats only while a request is unanswered | Four a second each way | That would be 100,000 messages/s from idle connections. |

The WAL thread hands released signatures to the consensus loop, which writes them before it reads a
socket. That is the same single switch as if the WAL thread sent them itself.

## Reconnect storm

1,792 banks dial one listener thread, and one more dialer starts 100 ms later (three runs). The
listener reads the TLS server name before any public-key operation and serves replicas first.

| Last dialer | Time to connect |
|---|---|
| A bank, in the common queue | 231, 251, 254 ms |
| A replica | 2.4, 2.4, 17 ms |

## Cost per request in a replica

One replica, 1,800 connections, Poisson arrivals of one-operation requests at 20,000/s, each
verified, passed to ordering and answered. CPU time of the bank threads per request:

| Configuration | Injected delay | µs per request | Added p50 |
|---|---|---|---|
| 4 threads, reading at once | 10 ms | 106 (89 and 91 in disturbed runs) | |
| 2 threads, reading at once | 10 ms | 81, 85 | 0.3 to 0.5 ms |
| The same, delay counted from the kernel's arrival time | 10 ms | 81 | 0.2 ms |
| 2 threads, reading every 1 ms | 10 ms | 64, 65, 67 | 0.9 ms |
| 2 threads, reading at once, every 0.25 ms, every 0.5 ms | none | 80, 77, 68 | 0, 0.2, 0.4 ms |
| 1 thread, overloaded, so batches of hundreds | none | 31 to 33 | over 20 ms |

At 65 µs, the profile is about half signatures, 18% `send` (which on loopback includes the receiver's
TCP stack), 4% `recvmsg`, 4% `epoll_wait` and `futex`, and the rest rustls, allocation and this code,
with no function of the transport above 1%. System-call entry is under 1%, so io_uring has little to
remove; `decisions/io-uring.md` has the comparison. `send` in place of `writev` for a single record took the entry path from
1.2 to 1.6% of the thread to 0.4 to 0.6%.

**Wrong guess: one thread is enough.** By the survey a request costs 20 µs. It cost 31 µs at best,
and one thread could not hold 30,000/s.

**Wrong guess: any batch helps.** Batch verification has a fixed cost and works in lanes of eight:

| Signatures | 2, separately | 3 | 4 to 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| µs for all | 83 | 233 | 193 | 295 | 489 | 908 |

A batch pays only from five. Four threads that read at once rarely had two requests, which is why
fewer threads and an interval between reads are cheaper.

**Choice.** The first version of the interval applied to every replica, with two threads. Then small
requests began to go to the leader alone, which moved nearly all admission there. Now the leader
reads at once on up to four threads, and only followers wait, for a quarter of a round trip and at
most 2 ms, which ends before the proposal arrives. This combination has not been timed on a quiet
machine; `bank_thread_count` and `max_input_interval_us` select the others.

## Injected delay

With 10 ms each way, the tenth percentile of a round trip through the replica was 20.09 to 20.29 ms,
against 0.15 to 0.18 ms without delay. The delay first started when the loop read the socket, so a
busy or pausing loop was charged twice: once before the delay and once after. It now starts at the
kernel's `SO_TIMESTAMP`.

## Floods

The first version paused a bank only after a refusal, so valid requests could fill a thread for as
long as ordering accepted them. Each bank now has a request rate, and a client gets 32 KiB per read.
Two runs, with the other banks sending 5,000 requests/s:

| Flooding connections of one bank | Others' p50 | Others' p99 | Process memory |
|---|---|---|---|
| 0 | 0.21, 0.24 ms | 3.0, 4.1 ms | 58, 59 MB |
| 1 | 0.21, 0.24 ms | 3.7, 5.0 ms | 68, 68 MB |
| 16 | 0.20, 0.25 ms | 3.2, 5.2 ms | 73, 80 MB |

The replica was not ready, so this covers admission and not the request pool, and the memory
includes the generator's.
