# Credit from the receiver: built, not shipped

The design that shipped is in [credit by rate](credit-by-rate.md).

## Problem

800 banks each submitted 1,000 transfers at once to replicas with links of 50 Mbit/s and 50 ms of queue. Hundreds of TCP flows starved the six consensus connections:
no commit for 13 to 15 s, 12 to 15 view changes, and over 460,000 unanswered calls.

## Design

The code, with its tests, is the commit "Grant credit from the receiver". The next commit, "Remove credit from the receiver", reverts it.

A session sends 2 KiB plus what was answered in the last 500 ms without asking. For more it sends a demand to all replicas, and waits for all but f grants. Its next demand ends the grant.
A replica lets eight banks hold a grant, or one more than have finished within 1.5 round trips plus 20 ms. While eight banks wait, it reports congestion, and sessions must ask for every request.
Demands carry the bank's time, so that all replicas serve them in one order.

## Results

Real processes in network namespaces, 20 ms round trips, debug builds on a busy machine, one run each. Each bank's burst is one submission.

| Variant | Case | Commit gap | View changes in the burst | Unanswered |
|---|---|---|---|---|
| Slots: eight plus the recently finished | 50 Mbit/s, 800 banks | 95 ms | 0 | 0; drained in 4.3 s |
| | The same with 10 ms of queue | 952 ms | 1 | 0 |
| | 20 Mbit/s, 1,800 banks; two runs | 18 s | About 17 | Over 540,000 |
| Fewer slots while answers lag | The same | 1.6 s | 9 | 0 |
| Also the larger of the two terms instead of their sum | The same | 347 ms | 3 | 0 |

At 20 Mbit/s the five fastest replicas set the rate. The leader fell behind, lost its view, and grants kept the links too full for any successor.

In the simulator, with 300 banks at 20 Mbit/s, there was no view change and no gap over 300 ms: in a burst, in seven sites, at four times the capacity, and with two banks that ignore credit.
Twenty hoarding banks cost a third of the rate, with a gap of 771 ms. Operations filled only 52 to 55% of the link, probably because each small request gets its own block and votes.
Before each request in flight counted 512 bytes more against the allowance, three of those five cases had three view changes.

## Why it is not shipped

It can collapse without any full link. Release builds on loopback, alternating with 19bb28b, at a load average near 100 on 32 cores:

| Load | 19bb28b: saved/s, p50, p99 | With credit |
|---|---|---|
| `month-end`, 70,000/s | 68,700, 72 ms, 119 ms; 68,500, 111 ms, 238 ms | 67,300, 77 ms, 341 ms; **18,100, 2,623 ms, 6,332 ms** |
| `bulk`, 1,000,000/s, 20 banks | 972,000, 87 ms, 187 ms; 721,000, 938 ms, 2,374 ms | 941,000, 129 ms, 288 ms; 956,000, 153 ms, 339 ms |

## The collapse in the simulator

`Settings::new_for_load` with 1,800 banks, 10 Gbit/s, round trips of 0.1 ms, seed 1, and `month-end` at 20,000 transfers/s, which is 23,000 calls/s.
In the third second of the load every replica has 0.1 cores instead of eight. Calls answered per second, one run each:

| `max_stage_latency` | Without credit: second 2, second 7 | With credit |
|---|---|---|
| 10 ms | 22,600, 22,500 | 13,100, 6,000 |
| 30 ms | 23,100, 24,600 | 3,400, 4,600 |
| 3 ms, and `jitter` of 30 ms | 23,300, 23,600 | 15,500, 7,400 |

So a delay in each step is enough, with idle links and before the cores are taken away. Round trips of 20 ms do not prevent it: 4,800 and 4,000 at 30 ms.
The first guess, a lack of processor time, did not reproduce it: with round trips of 20 ms, a second on 0.5 cores at 70,000/s left no trace a second later.

The cause, from the code and these runs; the slot count was not traced:

1. With `S` slots and grants that take `D`, `S × T / D` banks finish within the target delay `T`. So slots grow only while `D < T`, and otherwise fall to eight, or towards one while answers lag.
   `T` comes from the kernel's lowest round trip, and is 20 ms on loopback. `D` includes every wait for a thread at both ends, which fewer slots do not shorten.
2. Eight waiting banks count as congestion, and then every active session needs a grant for each request. That keeps over eight banks waiting.
3. With hundreds of banks waiting, a grant has 4 KiB, about 70 transfers. At a `D` of 30 ms that allows at most 19,000 transfers/s, and a round of 1,800 banks takes 6.7 s.
   The real run had 18,100/s and a p99 of 6.3 s; its `D` was not measured.

## The next design, not built

Pace grants by bytes per second, and use no delay as a signal.

- Each replica has one token bucket. A grant takes its bytes from it, and so does every request sent without credit. A grant holds no slot, so slots, probation and `AnswerLag` go.
- The rate is four fifths of the link's capacity, less what peers send. Begin with a stated capacity, which proves the mechanism. A safe default must estimate it:
  double the rate while demands wait, and lower it only on the kernel's evidence from more than f peer connections, such as retransmissions, never below 20 Mbit/s.
- A session keeps its allowance unless the bucket is in debt. Waiting banks alone are no congestion, so that state cannot sustain itself.
- Demands keep their common order. An unused grant wastes tokens, so a bank's next grant is at most twice what it used.

It must pass `keep_committing_during_a_burst_of_300_banks` and match the middle column above. In that burst, measured for 4 s, the longest commit gap is the whole 4 s without credit (three seeds),
249 ms with it, 149 ms if four banks send the same transfers, and 208 ms at 500 Mbit/s.

Banks that ignore credit remain a limit in any variant: a replica that stops reading one still receives a socket buffer from it.

## Rejected without building

| Option | Why |
|---|---|
| Only the leader grants, or its grant is required | A faulty leader could throttle banks unseen |
| A standing window per session | At 20 Mbit/s each of 1,800 banks gets 700 bytes, and all flows stay active |
| Slots in bytes | One hoarded grant takes them all |
| Demands in order of arrival | Replicas fill their slots with different sessions, each of which waits for the others |
