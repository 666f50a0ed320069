# A short uplink queue instead of an excuse for saturation

## Problem

A leader that sent 60 ms late stayed, at a p99 of 205 ms. The delay filled its uplink window, the window then halved and so stayed full, and followers allowed
a "saturated" leader 200 ms more. Without that exemption, four tests replaced an honest leader whose banks ignore redirects: its window queued 50 ms, and followers call 10 ms slow.

Figures are from the simulator with seed 1, one run each, unless stated. R is the round trip and S the sync time.

## Options for the queue

The tests need no view change and 1,107 commits at 250 Mbit/s, and no view change with requests of 500 kB.

| Option | Result |
|---|---|
| Halve the window and its target while it is full and the round trip is 5 ms above its minimum | Requests of 500 kB replace the leader: a window that admits its last delivery always has two in flight |
| Scale the bodies in flight by (lowest R + 5 ms) / R | Keeps the leader, but 852 commits: one block takes the whole limit, and the link then idles |
| A block takes an eighth of that limit | 984 |
| The same with 7.5 ms | Enough commits, but requests of 500 kB make over a third of the samples slow |
| 5 ms, and prepares release the window as inventories do | 1,101 |
| Wait for the old queue to drain before the next adjustment (kept) | 1,128; 1,168 at 1 Gbit/s |

The first version also held back copies that followers were presumed to have. Slow hosts raise the round trip too, so `overload` then answered 394,000 calls/s, against 554,000 with a limit on sent bodies alone.

A window that was full for an instant, or one period above the budget, redirected banks for 30 to 60 s. After two leader changes on real processes, followers got 60,000 to 97,000 copies a second. Both causes must now last, and followers get none.

With 200 banks, 3,000 transfers/s, 1.2 cores and 250 Mbit/s:

| Case | 19bb28b | Before | After |
|---|---|---|---|
| `paused-quorum`: p99, ms | 699 | 944 | 544 |
| `full-links`: calls/s; view changes | 97,000; 3 | 115,000; 2 | 127,000; 2 |
| `overload`: calls/s; the longest stall of a bank, ms | 591,000; 275 | 655,000; 377 | 554,000; 1,513 |

Each `overload` run offers four times a capacity that it measures itself, so their loads differ. That stall is unexplained. The last column also has other changes of the same hour.

## Which rules the tests need

Each row was removed together with others, so the failures are attributed by the tests' names.

| Removed | Failing tests of the monitor and the relay budget | Decision |
|---|---|---|
| The symptom "an announcement is within 100 ms of the timeout" | None | Deleted. The accumulated excess replaces the same leaders |
| The accumulated excess, and its effect on the back-off | Withheld votes with a slow disk: a gap of 5.75 s | Kept |
| The wait for connections after an outage | A paused quorum changes the view | Kept |
| 2f complaints about a distant leader | Two silent followers keep a slow leader | Kept |
| The followers' slow times | The second of two slow leaders stays | Kept |
| The `Forwarded` notice | Banks that cannot reach the leader get a third of their rate | Kept |
| The limit on changes of slow leaders | None | Kept: nothing else bounds rotation between sites that no test has |
| The hysteresis of a slow complaint | None | Kept: it serves packet loss, which those tests lack |

So the rules cannot be halved without giving up a tested promise. Most constants of `consensus` and `client` belong to catching up, queries and batching.

## The timeout

200 ms + 2R + 3S became 200 ms + 1.5R + 2S plus the block interval. The third sync was that of a new leader, which now waits only for its own timeout. Plain 2S replaced an honest leader with a window of four blocks,
where the interval is most of a commit.

| Two censors: the slowest call, s | Before | After |
|---|---|---|
| R = 380 | 5.3 | 4.9 |
| R = 20, S = 300 | 5.6 | 5.2; 4.4 with plain 2S and another phase |
| R = 100, S = 280 | 5.6 to 6.2 | Over 5; 5.1 with plain 2S |

The count is about 1 s + 9.5R + 8.4S, and up to 4S more for syncs in progress. Holding back appends before an expected timeout would save up to 2S, and was not built.

Syncs of 300 ms vary by more than the fixed 10 ms of the slow-sync symptom, which replaced an honest leader in seed 35 of `default-limits`. That margin now grows like the one of a round trip.

Four of 1,000 seeds of `default-limits` still need over 5 s after restarts, all with syncs of 200 or 300 ms: 723, 735, 740 and 982 at 14268a59. In 723, with four replicas, two followers had a timeout of 4.9 s. The causes are not established.

## 31 replicas

`simulate --cases steady --replicas 31`. The target is a p99 of 60 ms, which is 0.4 times 151. None of the variants is kept.

| Variant | p50 / p99, ms |
|---|---|
| As built | 63 / 69 |
| Followers relay twice as often | 62 / 68 |
| Twice as many blocks | 61 / 66 |
| Both | 60 / 65 |
| Redirected banks send copies: `MAX_COPY_COUNT` = 31 | 49 / 54 |

So five message delays cannot meet the target, and copies do. But the simulator gives banks unlimited links. The largest would need about 0.3 Gbit/s, and over 2 Gbit/s with details, so the SDK should choose by its own rate times n. That is not built.

## What stays open, and why

- **A needed replica with S = 1.5 s.** With only q live replicas, the new view needs its timeout, the certificate its prepare, and the commit its vote. Each depends on the last and must be durable, and a disk finishes its sync in progress first. That is 3S to 4S at any timer.
- **A claimed loss of the voting record.** An honest replica with an empty disk sends the same messages, and can vote again only in a later view. Refusing would leave the cluster one fault short for good.
- **Withheld votes and one slow disk.** The other followers see the same if the leader hides its proposal from two of them and its accomplice claims a slow disk. Believing that claim gives each faulty leader 2.2 times the claimed sync.

## Real processes

`benchmarks/degrade`, one run each on a guest with 32 EPYC vCPUs. Old is d15afceb. New has plain 2S and still holds back presumed copies.

| Case | Old | New |
|---|---|---|
| `leader-delayed`: replaced after; p99 afterwards, ms | 844; 72 | 828; 54 |
| `leader-syncs-50-ms` | 805; 63 | 790; 54 |
| `leader-pausing` | 194; 60 | 190; 54 |
| `leader-cpu-limited` | 577; 61 | 887; 69, with 1.6 cores of steal and 79 before the fault |
| `leader-censoring` | 857; 61 | 758; 58 |
| `leader-throttling-lanes` | 904; 62 | 884; 53 |
| `leader-ignoring-banks` | 1,102; 61 | Stays, by design; 66 |
| `leader-power-loss`; `leader-slow`; `two-bad-leaders`: commit gap, ms | 203; 208; 267 | 211; 221; 255 |
| `contended-host`: p99, ms; view changes | 887; 2 | 901; 2 |
| `overload`: saved per second | 685,000 | 561,000 |

## The SDK's choice of a follower

One `Forwarded` notice after a retry counts against the relaying follower. A faulty replica can send it, but only for a request that was overdue anyway, and the bank then merely tries another follower.
The rule had no test. Writing one showed that the broadcast after each retry reset the count, so a redirected bank left a follower only through the slower rule for latency.
