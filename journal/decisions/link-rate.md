# The rate on uneven, policed, lossy and jittery links

## Problem

[Credit](credit-by-rate.md) inferred a full link from the peers' queueing delay alone, and a session discounted f connected replicas besides those that were down.
Bursts stopped commits for 20 s on uneven or policed links, and jitter throttled idle ones. The goal: a gap of at most 1 s and 80% of the link, with two replicas down.

## Design

| Part | Rule |
|---|---|
| `session/grants.rs` | A session awaits 2f+1 grants and sends what they all cover. A much smaller one, which may be faulty, waits 500 ms for a replacement |
| `credit/window.rs` | Granted bytes that have not arrived are bounded by 1 MB plus recent arrivals. A grant counts for 500 ms, and not at all after its bank's last one timed out |
| `credit/loss.rs` | Out-of-order packets on three banks' sockets, and most requests stalled between first and last byte, limit the rate to what was delivered. The limit grows with the cube of the time |
| `credit/jitter.rs` | A lasting delay halves the rate. If it outlasts two changes of the arrivals, the rate returns and the delay is tolerated |
| Transport | Consensus connections retransmit after 50 ms, without a back-off while few packets are in flight |

## Results

Real processes in network namespaces, one run each, on a shared host with a load average of 60 to 280 on 32 cores. Round trips of 20 ms are injected above TCP, whose own is near zero.
The rate is that between 10% and 90% of a burst. A link with a queue of 50 ms carried 125,000 transfers/s at 30 Mbit/s, so 83,000 at 20 and 209,000 at 50. Rows with a star precede the last change of the jitter probe.

| Case | Before: gap, unanswered | After: gap, unanswered, share of the link |
|---|---|---|
| * Policers of 30 Mbit/s, 1,500 banks | 16,171 ms, 263,171 | 278 ms, 0, 100% |
| * Policers of 20 Mbit/s, 1,800 banks, two down | Not run | 606 ms, 0, 94% |
| * 50 Mbit/s with 2 ms of queue, 800 banks | Five view changes, by the finder | 147 ms, 0, 90% |
| * One down, two at 30 Mbit/s, four at 500 | 19 to 21 s, by the finder | 189 ms, 0, 85% |
| Two down, 5% loss on all, `payments` at 20,000/s | 1,102 ms with all but the retransmission change | 130 ms, 0 |
| Two down, 10% loss on all, `month-end` at 5,000/s | 3,078 ms, 0 | 178 ms, 0 |
| A partition of 12 s during a burst, 30 Mbit/s | Answers resumed 8 s after it; 398,147 | 0.3 s after it; 0. This includes the enforcement of credit |
| The finders' scripts: policed; uneven | 18 to 21 s; 19 to 21 s | 365 ms, 0; 202 ms, 0 |
| Their jitter of 60; 25 ms on idle links, 40,000/s | 15,000/s; passed | 39,720/s with a p99 of 849; 214 ms |
| † Policers of 100 Mbit/s, 1,800 banks | Not run | 118 ms, 0, 107% with the bucket |
| † Policers of 500 Mbit/s and one of 50, two down, 1% loss, 1,800 banks | Not run | 394 ms, 0, 75% |
| † Policers of 20 Mbit/s, two down, 1,800 banks offer 300,000/s for 6 s | Not run | **3,276 ms,** 1,149,389, 62% |

Rows with a dagger had the lossy gain of 1.2 below, which was not kept. With that gain and `month-end` at 700,000/s on idle links, a typical call waited 2.7 ms for credit and the slowest 1% 24 ms.
That host saved only 531,000/s, and those calls took 551 and 3,610 ms in all.

Three of these ran once at a load average of 390 without priority, where the hosts themselves stalled: gaps of 1,391 ms with two down, 581 ms with the short queue and 3,410 ms on uneven links.

## Each change alone

Simulator, 20 Mbit/s, a burst, seed 1, of 38,000 calls/s. With all changes each carries at least 80% with a gap below 1 s.

| Without | Case | Gap, ms | Calls/s |
|---|---|---|---|
| The window and the loss signal | Policers with 1 s of bucket, 800 banks, two down | 2,285 | 29,300 |
| The window | The same | 1,622 | 25,800 |
| The loss signal | The same | 735 | 25,700 |
| The jitter probe | 0 to 20 ms of jitter, 300 banks | 34 | 12,500 |

The simulator's policer is milder than the real one, which stopped commits for 16 s: it has no congestion window, and it drops no acknowledgements.

## What failed

| Attempt | Result |
|---|---|
| The loss signal without a window | 18,537 ms on real policers. I had expected the overshoot to be one detection time of the rate. But the banks' process paused while it submitted, and 1,000 grants were outstanding at the first loss |
| A grant is overdue from the time it was sent | It mostly waits for the other replicas' grants. With 1% of random loss the rate fell to 11% of the link. From the request's first byte: 81% |
| The jitter probe needs the arrivals to fall twice in a row, and starts at half of the rate | Banks also send on other replicas' grants, so some probes never ended. 0 to 20 ms of jitter left 27% of the link; counting changes in either direction and starting at 80% gives 81% |

Rejected without building:

| Option | Why |
|---|---|
| Loss on the peers' connections | A token bucket passes small votes while it drops large packets, so they lose little until the harm is done |
| A threshold on the share of lossy requests | 1% of random loss hits a third of the requests of 64 KB |
| The disagreement of the peers' delays as the jitter | Requests of 64 KB make a real queue swing by 25 ms between two peers' samples |
| Copies only for the replicas that have granted | The thin replica fetches the same bytes from its peers |

## Cost

- **A simultaneous burst on idle links.** 1,800 banks submit 200 transfers each at 1 Gbit/s, in the simulator. The window raises the p99 from 443 to 470 ms and the slowest call from 464 to 962.
  In seven sites with round trips of up to 150 ms, it raises the p99 from 726 to 1,375 ms: it starts at 1 MB per round trip, and replicas see the demands in different orders.
- **More than f unusable replicas.** A session that is cut off from an honest replica while f others withhold their grants sends only 4 KiB in 8 s. It cannot tell them from thin links that the quorum needs.
- One `getsockopt` for each read of 1 KiB or more from a bank.

## What stands in the way

The goal is met for the scripts' bursts, but not for every case. Seeds 0 to 29 of the profile `links`, which requires a gap of at most 1 s and half of the link:

| Variant | Failed seeds, all among the 17 with policers | Median share of the link |
|---|---|---|
| Kept | 7, with gaps of up to 3 s | Not computed; 56 to 98% without a policer |
| The model's consensus connections retransmit after 50 ms; while lossy, 1.2 times the arrivals or 8 Mbit/s; no lower capacity during an overload | 7 | 73% |
| The same with 1.5 times or 16 Mbit/s | 7 | 81% |

On five of those seeds, a window of 0.5 MB, a stall of 60 ms, a drain gain of 0.5 and slower regrowth removed no more failures. No variant was kept.
**The model's timeout matters:** with 50 ms, as the product sets it on recent kernels, `carry_a_burst_behind_policers_while_two_replicas_are_down` carries 71% and fails. The model keeps the 200 ms of older kernels. Real processes carried 94% in a like case.
That test passed only by its seed. It requires 30,400 calls/s. Seeds 1 to 6 carried 36,012, 20,100, 32,214, 33,859, 25,338 and 22,911 at 992938ec, and seed 3 also stalled commits.
At c07ed2c9 they carried 30,100, 20,328, 35,373, 32,958, 29,818 and 34,955, and seeds 3 and 5 stalled. It is now an expected failure with the same limits, on seeds 1 and 2.

- Only granted requests count as stalled, and only once a first packet has passed. In a trace with small grants, 100 banks lost packets for half a second without an overload being declared.
  A steady load also grows on its allowance while the policer's bucket lasts, which no window bounds; that is the likely cause of the 3.3 s, and was not traced.
- An overload starts with a delivered rate of 0, so the capacity falls to its minimum and needs about 0.5 s to return.
- With 1% of loss, a thin replica showed a queue of 7 to 17 ms while the banks filled only 65% of its link. So its peers send the rest, probably bodies of requests that a retransmission delayed; that was not measured.
- Jitter near the limit of 5 ms ends a probe by chance. With two replicas down, one replica that has not finished its probe sets the rate: 68% in seed 12.
- If all seven run, banks follow the five fastest, and two thin ones fall behind. When a fast one then fails, commits [wait for their catch-up](../bugs/lagging-thin-followers-stop-commits.md).
- [A stream's first round trip](allowance-as-a-window.md#why-one-round-trip-stays) and the headers of 1,800 banks' single calls are unchanged.

## A second attempt at policers

Traces of seeds 21 and 26 showed that no overload was ever declared, although up to 57 banks lost packets. The capacity stayed at what the policer's bucket had passed, up to ten times the link.
In seed 14 an early verdict did not help: the link stayed full for 2.5 s, probably with what the banks had already sent on their allowances.

Seeds 0 to 59 of the profile `links`, of which 31 have policers. A change of any detail changes which seeds fail, so differences of a few seeds are noise.

| Version | Policers: failed seeds, geometric mean of the gap in ms, share of the link | The other 29 |
|---|---|---|
| Before the fixes for [silent replicas](../bugs/silent-replicas-stop-a-cut-off-bank.md) and [long waits](../bugs/demands-wait-for-seconds.md) | 8, 827, 75% | 0, 268, 86% |
| With them, as kept | 15, 835, 73% | 3, 305, 82% |
| Without their reserved rate | 10, 793, 70% | 5, 315, 84% |
| Without their notices and timeout | 12, 777, 71% | 4, 319, 85% |
| Without their tolerance and stricter admission | 13, 817, 74% | 3, 303, 82% |
| Every request that takes several reads counts as a transfer, granted or not | 11, 768, 75% | Not run |
| Loss lowers the capacity to the arrivals, and with two silent peers is an overload | 11, 616, 70% | Not run |
| Loss lowers the capacity, and all active sessions are told at once of a congestion | 13, 704, 68% | Not run |
| Also loss with most peers silent is an overload, which keeps 80% of the last delivered rate | 8, 587, 71% | Not run |

The kept fixes fail more seeds than the version before them, and no single one explains it; their mean gap without policers is 14% longer. Seed 14 went from 3.4 to 5.8 s, and had 4.8 to 5.9 s without any one group of them. None of the last four variants was kept: each still fails seed 14 with a gap of seconds,
and silent peers as a verdict were not tried on real paths with random loss.

### Noise or a regression

Seeds 100 to 219, which no earlier attempt had used, before the three commits of those fixes and after them. Differences are paired by seed, with their standard errors.

| Seeds | Failed: before, after | Only before, only after | Geometric mean of the gap, ms | Longest gap, ms | Share of the link |
|---|---|---|---|---|---|
| 64 with policers | 25, 30 | 6, 11 | 605, 705: +16% ± 11 | 3,586, 3,451 | 78%, 79% |
| 56 without | 3, 4 | 2, 3 | 184, 159: -13% ± 10 | 2,552, 1,547 | 86%, 84% |

These seeds show no regression: 14 against 8 changed verdicts have p = 0.29 in a sign test, and the gaps move in both directions. The earlier 8 of 60 was a low sample of a version that fails 23% here.
They do not exclude a small one behind policers, where both samples fail more often: 33 and 45 of 95 seeds. With no significant difference, the commits were not measured singly, and nothing was changed.
