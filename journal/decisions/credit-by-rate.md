# Credit is paced by rate, and only the peers' one-way delay slows it

## Problem

A burst of 800 banks stopped commits for 14 s on links of 50 Mbit/s. [Credit in slots](receiver-credit.md) ended that, but took the waits of threads for a full link and collapsed on busy hosts.
The [estimate of a bank's own link](slow-bank-links.md) also made a new session take 7.1 s for 10,000 transfers at 380 ms, against 2.5 s before it.

## Design

`docs/protocol.md` has the rules. Three choices matter.

1. **The signal.** A peer appends its clock to each write, and the receiver's kernel stamps the arrival. The excess over the lowest recent difference is time in the network alone. The median over the peers is what faulty ones cannot move.
2. **A rate, not a window.** Nothing is held while a grant travels, so no delay reduces it. Waiting demands are no congestion, and without the signal a replica never takes a session's allowance away.
3. **The grant's round trip measures the bank's link,** since the demand follows the requests. It contains no commit, so it replaces the estimate from latencies.

## Results

Simulator, 20 ms round trips, seed 1, one run each. The rate is that of the last seconds. Four banks with a backlog get 38,000 calls/s through 20 Mbit/s.

| Case | Commit gap, ms | View changes | Calls/s |
|---|---|---|---|
| 20 Mbit/s, a burst of 320 banks (seeds 2 to 4) | 218 to 223 | 0 | 35,100 to 36,200 |
| The same, and two banks ignore credit | 379 to 683 | 1 | 35,200 to 36,200 |
| 20 Mbit/s, 320 equal banks offer four times the link | 244 to 268 | 0 | 32,400 to 35,500 |
| * 20 Mbit/s, a burst of 1,800 banks | 722 | 0 | 35,800 |
| * The same with 300 banks, of which 20 ignore credit | 551 | 0 | 20,500 on average |
| * 20 Mbit/s, 1,800 banks, `month-end` at four times the link | 495 | 0 | **22,000** |
| * The same at 50; 100 Mbit/s | 194; 110 | 0 | 78,000 of 95,000; 168,000 of 195,000 |
| * 1,000 Mbit/s, a burst of 1,800 banks | 50 | 0 | 2,100,000 |

Rows with a star precede the last changes of the first rate. `month-end` misses 90% of the link. Probably its thousands of single calls, with 130 bytes of request and 150 of packets each, fill the rest; that was not measured.

Real processes in network namespaces, development builds on a busy host:

| Case | Commit gap, ms | View changes in the burst | Link in use |
|---|---|---|---|
| 50 Mbit/s, 50 ms of queue, 800 banks; three versions | 64, 96, 120 | 0, 0, 0 (the first by the final view) | 90 to 99% |
| 10 ms of queue | 234, 484, 155 | 1, 1, 1 (likewise) | 94 to 100% |
| 20 Mbit/s, 1,800 banks; the final version twice | 297, 426 | 1, 1 | 85 to 100% |

No call was unanswered. At 20 Mbit/s, the 12,600 handshakes before the load cost one or two further view changes; credit does not cover handshakes.

## Each change

300 banks at 20 Mbit/s unless stated.

| Change | Before | After |
|---|---|---|
| Charge 150 bytes per frame, grow only with fresh samples, start at 16 Mbit/s, rounds of 2 s (together) | Gap 1,240 ms, 3 view changes | 292 ms, 0 |
| After congestion the gain rises with time, instead of staying at 1.15 for 2 s. 100 Mbit/s, second half-second | 61,000/s | 157,000/s |
| Ordering learns of the full link: the smallest uplink window, and 25 ms between blocks | 30,500/s. With 1,800 banks, 3 view changes | 36,000/s; 1 |
| The allowance does not count the burst that it limits, and refills in 100 instead of 50 ms. Four times the link; 1,800 banks in a burst | Gaps of 1,017 and 1,163 ms | 168 and 712 ms |
| The limit of the delay follows the paths' jitter. 30 ms on every packet, idle links | 86% of the load | 100% |
| A first rate of 80 Mbit/s. Real processes, 1,800 banks | Gap 387 ms | **2,094 ms,** 41% loss |
| 48 Mbit/s, a bucket of 20 ms, and at most 1.5 times the arrivals during congestion | 2,094 ms | 297 and 426 ms |

I had expected the banks' flows to be the whole problem. With credit alone, each new leader relayed 2 MB of bodies that its followers held, because their reports were queued, and lost its view in turn.

The simulator's queues have no limit, so its delay grows with the overload. A router's does not, which only the real run showed.

## Cost

- **A replica's first half second.** With `bulk` at 500,000/s on a new cluster, 20 to 33 grants waited, for at most 361 ms, and none after 0.83 s. The first rate was then 16 Mbit/s.
  The p99 was 257, 190 and 297 ms, against 124, 383 and 221 with the allowance unlimited: the host's noise hides any other difference. It was not timed on a quiet machine.
- **A step from idle.** When 1,800 banks start at 70,000/s, the larger ones ask for credit during the first 0.2 s. The simulated p99 of the first two tenths of a second is 102 and 83 ms instead of 55 and 49, with a first rate of 80 Mbit/s.
  A real run of 12 s at 40,000/s with a leader kill needed 62 grants.
- With 30 ms of delay in every step, the hosts answer 55 to 100% of 23,000 calls/s with or without credit. Slots answered 15 to 20%.
- **Pausing banks that ignore credit** protects the honest ones and costs throughput, probably because replicas then hold different requests. Two seeds each, over the first 4 s of a burst at 20 Mbit/s:

  | Such banks | Calls/s, longest stall of a bank | Without the pause |
  |---|---|---|
  | 6 | 24,000 and 24,900; 1.8 s | 31,200 and 31,500; 3.4 to 3.5 s |
  | 12 | 15,800 and 17,400; 3.0 s | 26,300 and 26,800; 3.5 s |
  | 20 | 17,500 and 18,600; 3.3 s | 19,900 and 21,100; 3.2 to 3.4 s |

  The commit gap stayed below 600 ms, with at most one view change.

## The slow start

A gateway batch of 10,000 transfers took 7.1 s. Each step, with links of 50 Mbit/s on a busy host, where 19bb28b took 2.6 to 2.9 s:

| Version | Time, s |
|---|---|
| The link is measured by demands, and an ordered call sends more when the estimate doubles | 4.2 to 4.4 |
| A demand in advance, so that a step takes one round trip; a short queue after an idle time no longer resets the replicas' capacity | 3.3 to 4.1 |
| The same at 1 Gbit/s | 3.4 |
| A burst of three requests if round trips make a commit take 600 ms | 2.0 to 2.1 in four batches; 19bb28b took 2.4 in turn with it. A file of 20,000: 3.7 and 3.8 against 4.6 |

## Rejected without building

| Option | Why |
|---|---|
| The kernel's round trip of the peers' connections | A receiver that waits for a core delays its acknowledgements by up to 40 ms |
| The delay of grants, with a minimum or a median | Rising load lengthens the waits of threads, which would hold `bulk` at the first rate |
| Retransmissions | A path with 1% of loss is not full |
| Demands in the order of the banks' clocks | The order of arrival carried as much in seven sites |
| A small receive window per bank | 1,800 windows of two packets take 2 s of 20 Mbit/s |

## Open

- A link whose capacity falls suddenly is overloaded until the first samples; the sessions' allowances are not revoked sooner.

[Later work](credit-on-idle-and-full-links.md) removed the demand in advance, and covers `month-end`, banks that ignore credit and the invariant.
