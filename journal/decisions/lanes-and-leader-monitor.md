# Lanes, one leader monitor, and handover

## Problem

Followers judged a leader by whether their forwarded requests committed. An overloaded honest leader fails that test too, so
each kind of overload got an exemption, and a liar could imitate each. Fixed timeouts replaced healthy leaders 15 times in 20 s
when followers' disks were slow, while a leader with a slow link tripled the latency and stayed.

## Two designs

- **Lanes, with the direct route.** Small requests still go to the leader alone. A follower disseminates overdue ones itself and then
  holds the leader to a bounded duty, so no load excuses a delay. `docs/dissemination.md` has the rules.
- **Broadcast only.** The same replicas, but every request goes to all of them. MACs, routes, relayed bodies and the SDK's fall-back could
  then be deleted. It was built only as far as the SDK's choice of route: see the commit "Broadcast every request" and its revert.

Seven 8-core replicas and six machines of banks, 20 ms round trips, 1 Gbit/s, 1,800 banks, 15 s per run. Both had an early version of the
[new SDK](sdk-flow-control.md). Each pair is p50 / p99 of one run, in ms.

| Load | 0.1 | Lanes | Broadcast only |
|---|---|---|---|
| `month-end`, 70,000/s | 66 / 89 | 68 / 103; 67 / 107 | 74 / 275; 75 / 301 |
| `uniform`, 70,000/s | 89 / 198 | 135 / 335 | 121 / 253 |
| `month-end`, 600,000/s | 135 / 667 | 261 / 1,578, with two handovers | 149 / 512 |
| No quorum for 25 of 50 s | 7,426 / 29,852; 13,788 calls never sent | 2,998 / 25,969 | 2,712 / 25,559 |

Broadcasts did better in three rows, which were single runs. The direct route stays because the first row is the load that banks really send, and there
broadcasts nearly tripled the p99. The third row showed that handover mistook load for a fault; see below.

## What each mechanism gains

`simulate --cases` with 1,800 banks at 70,000/s, seed 1. The mechanisms were built together; each row is a case that only the named one decides.

| Mechanism | Case | Before | After |
|---|---|---|---|
| Lanes | A leader imitates overload: the largest bank's share of its rate | 0.14 | 0.97 |
| Silence limit from the vote delay | Commit gap after power loss; isolation; two silent leaders | 642; 640; 663 ms | 191; 190; 224 ms |
| | A pausing leader: p99 | 389 ms | 58 ms |
| Limits from reported syncs | Slow followers' disks: view changes | 15 | 0 |
| Unsigned proposals, sent before the leader's sync | A slow leader's disk: p99 | 250 ms | 58 ms |
| Handover by round trip | A delayed; lossy; CPU-starved leader: p99 | 199; 116; 126 ms | 59 ms each |

## Wrong guesses

- A round-trip estimator that leans to low samples never saw 5% loss. The mean does.
- Handover first ignored the load. At 600,000/s leading itself made each leader slow, and leadership moved twice for nothing.
- A cap of 1.4 s on the timeouts was wrong for slow followers' disks. Without it the view stays, but the p50 is still 2.6 s.
- The back-off first ended when a view had lasted some time, and then only when a leader met the plain limits. Under the second rule a slow
  liar stayed for ever, which `replace_leaders_that_obstruct_commits` caught on real processes. It now also ends after a time that doubles.

## On separate machines

`measurements-of-formats-1-to-3.md` has the alternating runs. The p99 of `uniform` first looked worse than that of 0.1. I suspected the SDK's broadcasts and tried two
changes, three runs each: a broadcast every 129th request gave 197 to 284 ms, and margins of 100 instead of 50 ms gave 187 to 267 ms. Unchanged it was
213 to 277 ms, and 0.1 had 237 to 320 ms. So the p99 was noise, and neither was kept. Neither removed the 2 to 6 ms at the median.

Faults were aimed at replica 1, which usually leads after a start. In 10 of 26 runs replica 2 led, and those were discarded.

## Left open

- Through restarts, the p50 is 0.6 to 0.8 ms and the p99.9 5 to 13 ms above those of 0.1. About 0.5 ms predates the lanes and may be the verification of commit
  certificates. The tail is unexplained, as is the slowest call under two bad leaders, 1.26 against 1.09 s.
- A leader with 5% loss handed over in one of three runs, and a delayed one in two of three. Two guesses, both untested: under loss the mean round trip dips below the
  threshold, which restarts the second; and 4 s of load is too short for 3 s as a fast leader without one slow sample.
- A leader that orders only announced requests, just in time, [stays](lane-fairness.md). Two liars can also move leadership one to six times in 20 s by skewing round trips, and
  16 times if one honest disk takes 600 ms per sync.
- At half a core and 100 Mbit/s, overload still causes one to three view changes. Throughput under overload and floods is below 90% of capacity, as before.
- After an outage the backlog drains in 2.4 to 2.7 s, against a goal of 1.5 to 2.1 s.
- Backlog, link window and inline policy are unchanged. Flow control and monitoring in the replica and the SDK went from 2,422 lines and 85 constants
  to about 2,370 and 50, short of half.
