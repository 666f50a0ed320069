# A slow successor of a slow leader stays

## Problem

In one run of `benchmarks/degrade leader-throttling-lanes`, c8a61019 replaced the leader after 3,715 ms, with a later p99 of 1,863 ms. The release took 968 ms.
An [earlier run](uplink-queue.md#real-processes) took 884 ms, and a repetition at 5469cc47 took 904 ms, with a later p99 of 86 ms.
That leader ignores the banks and delays its messages by 90 ms. Its announcements are then certified after about 200 ms, within the timeout of 230 ms, so only the slowness detector replaces it.

## Wrong guess: the load

The fault makes all banks broadcast, which could raise the followers' round trips until the leader no longer looks slow. The simulator does not show that.
Seed 1, 1,800 banks, 70,000 transfers/s, links of 10 Gbit/s, one run each, at 6d253bd0:

| Cores per replica | Replaced after, ms |
|---|---|
| 8, 3, 2, 1.5, 1.2, 1, 0.8 and 0.6; also 8 with 1 Gbit/s | 829 to 868 |
| 8, and from the fault on the followers have 1, 0.6, 0.4, 0.25 or 0.15 | 865 to 983 |
| The same with 0.08, far below what the load needs | 1,516 |

The simulator has no host that all replicas and banks share, so this does not exclude contention in the real run.

## The regression that was found

After a view whose leader was slow for 350 ms, followers call no leader slow until an evaluation period of 2.8 s has passed, unless it was slow as a follower.
That period advances only while the leader is fast. If the successor becomes slow first, it never ends.
The release also compared the committed load with the steady one, and replaced up to f slow leaders in a row if it had not risen. 46ea57e7 removed that estimate.

In these runs the first leader sends 30 ms late until it is replaced, and its successor starts to throttle later:

| Run | The successor is fast for | Replaced after |
|---|---|---|
| Simulator, 200 transfers/s | 0.5, 1.5 or 2.5 s | Not within 5 s; p50 200 ms, p99 640 to 680 ms |
| The same | 3.2 s | 850 ms |
| Simulator, 70,000 transfers/s | 1.5 s | Not within 5 s, with 1.0 s of the period left throughout |
| `chaos`, 20 banks, 500 transfers/s, busy host, the release | About 1.7 s | 998 and 868 ms |
| The same, c8a61019 | About 1.7 s | Not within the fault's 6 s, in both runs |

That this caused the 3,715 ms is not established. It would need a change of a slow leader shortly before the fault, and then an announcement that exceeds the timeout. That run counted only one view change, which speaks against it. Its logs were not kept.

## Options

Each was run by itself against the new test and twelve tests of overload. Each replaces the throttling successor, and each fails
`carry_uneven_single_calls_at_four_times_the_link`, which passes without it: the overloaded successor is replaced too, with a commit gap of 359 ms.

| Option | Why an overloaded successor is replaced |
|---|---|
| The period does not apply to a distant leader | Its queues make it distant too |
| The period is 0.7 s | It is fast for that long |
| The period also advances while the leader is slow | The overload lasts longer |

## Decision

No change. Round trips alone did not separate a degraded successor from an overloaded one. A fix needs a measure of the load, as the release had, and that estimate had its own bugs:
see [the relay budget](relay-budget-and-one-timeout.md). The timeout still bounds such a leader, and a restart hands over.

`replace_a_leader_that_starts_throttling_2_s_after_a_slow_one_was_replaced` is the expected failure. Its control starts the same fault after 3 s.

## Later: the load decides only about successors

The release's estimate excused *any* slow leader, so padding kept one. It is back, in 25 lines, only as a condition of the evaluation period. It can therefore only shorten a slow leader's stay.

| Part | Why |
|---|---|
| The period applies only while the committed bytes exceed 1.5 times their rate before the first slow leader, plus 64 KiB/s | That rate is frozen during the period, because an overloaded successor is fast at first, at the full load |
| Or after f+1 slow leaders in a row | The capacity can fall at a constant load, and the load can rise too slowly to be seen. With f, as in the release, four replicas would keep the second of two successive faults |
| The period passes at a twentieth of the rate under a slow leader | A successor that degrades just as the load rises looks like an overloaded one. Only a change can tell them apart |

**Cost,** by reading: an overload in which every leader is slow changes the view once a minute, and up to f more times at its start if the load has not risen.
