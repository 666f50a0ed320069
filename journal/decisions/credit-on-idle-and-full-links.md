# Credit on idle links, and small requests on full ones

## A step to `bulk`

**Problem.** At 1,500,000/s without delay, the p99 was 360 to 700 ms against 17 to 27 without credit, also on warm replicas.

**Wrong guesses.** False congestion on loopback, and the relay budget. A trace of every update of the rate showed no congested sample in any run, and with the sessions' credit switched off the figures were the release's.

**Cause.** The trace showed arrivals far below the granted rate. After its first large request, a session demanded 16 times as much *in advance*, to shorten its own slow start, and never used it.
The replicas paid for those grants from the bucket, so 1,800 new sessions kept it empty. A later single submission asked for twice its size.
`month-end` has the same demands, of up to 4 MiB. That may explain one run with a p50 of 41 ms; it did not recur in six runs, and was not proven.

| Variant, 500,000/s on a busy host, one run each | p50, ms | p99, ms |
|---|---|---|
| Unchanged | 265 | 479 |
| An unlimited bucket | 6.8 | 28.5 |
| Sessions ask for nothing | 3.4 | 16.2 |

**Changes.** The demand in advance is gone, and a single submission asks for its own size. While the link is idle, each request that arrives returns its bytes to the bucket, so the rate bounds only the growth of the bytes on their way.
These were measured together, on a quiet guest with 32 vCPUs, for 3 s on a new cluster and then again with new sessions:

| 1,500,000/s, three alternating runs | p50, ms | p99, ms |
|---|---|---|
| d15afceb; its first run had 22 s of steal | 111, 70; 9.6, 9.9; 9.2, 9.7 | 209, 181; 21, 28; 20, 24 |
| Both changes | 22, 21; 17, 20; 17, 14 | 106, 96; 58, 68; 71, 56 |
| Both, and sessions ask for nothing | 9.2; 9.4; 10.0 | 24; 22; 28 |

The rest is the round trip of the demand itself. The demand also started a bank loop's input interval, so that its request waited a whole one; a demand now starts none.
That was found by reading, and **its gain is unproven:** a second sitting with it had up to 1.3 cores of steal, which hid any difference.

| First load on a new cluster | p50, ms | p99, ms |
|---|---|---|
| d15afceb | 104, 22, 18 | 196, 97, 58 |
| All changes | 20, 59, 17 | 99, 96, 44 |
| No demand that only measures the link; immediate TCP acknowledgements; no input interval. One run each | 38; 32; 20 | 88; 106; 72 |

**Why that round trip stays.** A session cannot know whether the other 1,799 start at the same moment. 59 KB from each is 106 MB, which stops commits for 42 s at 20 Mbit/s and for 0.85 s at 1 Gbit/s.
Only a link that is known to carry over 4 Gbit/s could allow it. Measuring that with padding between the peers was rejected without building: over a real round trip it measures TCP's slow start, so it would help only on loopback.

**Cost.** A new session whose caller sizes its requests by the link, on a network with hundreds of sessions, takes up to two more round trips to reach full requests. That was not measured.

## Single calls on a full link

**Problem.** 1,800 banks that offer four times the link got 58% of it at 20 Mbit/s. A nearly idle session sent about two requests a second without a grant, each with 270 bytes of overhead, and no batch held more than 625 ms of calls.

**Change.** A congested replica states how many small requests a session may send per minute: 6% of the capacity for their overhead, divided among the active sessions. A batch stays open for that interval, 2.5 s at most. An idle session's first call still goes at once.

| Simulator, seed 1, thousands of calls/s after the first period | Large batches | Before | The interval | Also a phase per session |
|---|---|---|---|---|
| 20 Mbit/s | 38 | 8 to 24 | 31 to 33 | 27 to 31 |
| 50 Mbit/s | 95 | 70 to 75 | 86 to 92 | 89 to 91, and 70 around a view change |
| 200 Mbit/s | 390 | Not run | Not run | 376 |

The phase keeps sessions that learn of the congestion together from sending together. It showed no gain in these runs. Half of the share changed nothing, because the 2.5 s bind, and neither did grants of 8 instead of 32 KiB.
Each run had at most one view change.

**Limit.** At 20 Mbit/s, one request and one demand per bank in 2.5 s take 12% of the link, so 88% is the most that this interval allows. **Cost:** on such a link, a small bank's calls wait up to 2.5 s longer.

## Banks that ignore credit

A burst of 600 calls per bank at 20 Mbit/s, in the simulator. With 100 such banks of 300, the longest commit gap within a period of 2 s was 1.7 s, with three view changes. With all 300, almost nothing was answered for 16 s.

Each sends one request of 38 KB, which its receive window admits whole. A replica sees a request only when it is complete, and by then 11 MB are in the link's queue. So no pause and no disconnection can come in time.
Only receive windows of a few KiB, opened by each grant, could. That needs reads that are metered in bytes, and costs every allowance a round trip. It was not built, and the case is an expected failure.

## The invariant

In every seed, what an honest session sends in one step is bounded by the grants and allowances that honest replicas have sent it, and by its recent rate. `InflateCredit` attacks it, and `trust-the-largest-grant` breaks it.
Its first sweep found a bug: with at most 2f connections, the (f+1)-th lowest allowance could be that of a faulty replica. Such a session now has none.
