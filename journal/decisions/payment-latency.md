# What payments with details wait for

## Problem

Through restarts at 70,000/s, the profile `payments` has 1.39 times the p99 of `month-end`. The target is 1.25, and it is **not reached**.
All figures below are single runs on 32 vCPUs that other work kept at a load average near 170, with 20 ms round trips. They show causes, and no ratio.

## Where the time goes

`benchmarks/phases` of that run had a p50 of 60 and a p99 of 97 ms, against a limit of 41. The replicas' threads awaited a core for up to a third of the time.

| Phase, ms | Typical | Slowest 1% |
|---|---|---|
| The SDK's batching, which grows with the queueing delay | 6.0 | 11.0 |
| Credit | 0.0 | 0.0 |
| The pool, until the proposal | 1.8 | 9.7 |
| Bodies, sync and last vote | 4.7 | 27.9 |
| From the votes to the commit | 12.4 | 23.5 |
| The queue to execution, and execution | 2.4 | 7.1 |
| The other three links, signature checks and queues | 35.4 | 38.6 |

Hashing and storing details costs execution little. The slowest calls wait for votes, and then take the fifth message delay. A WAL sync took 0.5 ms, and 5.2 at the p99.

## Options

`benchmarks/measure payments:70000:4 down payments:70000:4`, p50 and p99 in ms. With one replica down, `month-end` had 53 and 66 in the second row's cluster.

| Variant | All up | One down |
|---|---|---|
| As it is (6 s, and partly under `perf`, with all up) | 62; 88 | 64; 103 |
| The limit of fast votes follows the received requests | 62; 90 | 59; 83 |
| As it is, with all files in memory | 53; 76 | 53; 85 |

**The disk.** Each replica writes every payment's details twice, to its WAL and to the details file. By calculation seven of them write about 400 MB/s to this machine's one disk. Without it, the median is 9 to 11 ms lower.
Fewer syncs of the details, and a WAL that names the details instead of holding them, were not tried.

**The limit of fast votes.** A replica casts fast votes for at most 1 MiB above its high certificate, because the next leader may have to fetch those blocks. The leader's certificate is a round trip behind, and a follower's half of one.
So from about 50 MB/s the leader's fast vote is late, which matters as soon as one replica is down.

| Limit | Verdict |
|---|---|
| A constant 4 MiB | Fails `resume_after_private_chains_on_links_of_100_mbit` |
| By the committed bytes | Not built. A faulty leader can repeat one request in its blocks |
| By the requests received in the last 80 ms, from 1 to 4 MiB, and bounded by `relay_budget_mbit` | Built. At 100 MB/s with one replica down, a simulated commit takes at most 33 ms instead of 40. The tests of private chains pass |

The commit "Let the limit of fast votes follow the received requests" has the last one, with a test and a mutation, and the next commit removes it.
With it, `answer_other_banks_within_5_s_beside_old_resends_and_on_other_disks` fails at 25 MB/s. The limit only changes which seeds fail, but it has to wait for a fix of [that wait](old-reads.md):

| Longest wait in s, seeds 1 to 6; the test has seed 1 | |
|---|---|
| Constant limit | 4.6, 5.2, 8.2, 8.9, 8.7, 8.7 |
| Following limit | 8.7, 5.3, 4.5, 5.3, 8.7, 8.6 |

**Wrong guess.** I expected the limit to explain the median too. With all replicas up, the six followers commit fast without the leader, and at 50 MB/s the simulator showed no commit above 36 ms even with one down.

## Pushing it

`benchmarks/payments` had been eased to 8 batches of details in flight. It again reads any number. Each run below kills the leader halfway, has its files in memory, and ended with every payment readable, one end each and no violation.
All but the third had the following limit.

| Offers/s | Seconds | Details | Round trip | p50; p99 ms |
|---|---|---|---|---|
| 70,000 | 20 | 342 B | None | 32; 70 |
| 70,000 | 60 | 342 B | None | 239; 591. 221,232 offers expired, where the load leaves 210,000 unanswered |
| 8,000 | 8 | 8 KiB | 20 ms | 75; 168 |
| 30,000 | 4 | 8 KiB | 20 ms | 443; 804 |
