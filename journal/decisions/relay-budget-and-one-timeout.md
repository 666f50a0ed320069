# A relay budget, relaying followers and one timeout

## Problem

With payment details the leader would have to relay 1.8 Gbit/s, and with 31 replicas 2.1 Gbit/s without them. The SDK escaped to broadcasts only after a queue had formed.
The backlog waited at the leader, so followers inferred the load to excuse it, and counted banks to see whether it was reachable. Each of those rules had its own bugs.

All figures are from the simulator with seed 1, one run each, unless stated. *Before* is the commit before "Relay within a budget, and time the leader with one timeout", which has the old design.
R is the round trip and S the sync time.

## The two experiments

**Is a timeout of 125 ms + 2R + 3S too short?** Yes. The old build complained as soon as a due announcement was that old, with 200 banks, 1.2 cores and 250 Mbit/s.

| View changes | Old limits | 125 ms | 200 ms | As built |
|---|---|---|---|---|
| `overload` | 0 | 2 | 3 | 0 |
| `full-links` | 3 | 6 | 6 | 2 |
| `contended-hosts` | 1 | 1 | 2 | 0 |

The first column is from a later commit than the next two, which lack receiver credit. So the margin became 200 ms, and a single wait must last 550 ms, as before. Shorter excesses add up.
At long delays that floor has no effect, which is where the time was needed.

**Do copies cost more than a message delay?** Not in the simulator: see the first row below. It ran after the design was built, because transfers had no details before. Separate machines were not tried, and they are where broadcasts once tripled the p99.

## What was built, and what each part gains

| Part | Case | Before | After |
|---|---|---|---|
| Budget, redirects and copies | 70,000/s with details, 1 Gbit/s: p50 / p99 | 54 / 64 ms | 45 / 48 ms, as without details |
| Relaying followers | 31 replicas, 70,000/s: p50 / p99 | 110 / 151 ms | 67 / 144 ms |
| A limit per block that grows with the followers | The same | | 63 / 69 ms |
| Retries are announced at once | A censor is replaced after | 936 ms | 760 ms |
| Timers end at the certificate; early suspects | Two silent leaders, R = 100, S = 280: commit gap | 5.3 s | 4.1 s |
| A new leader proposes without a sync; the next view's suspect joins the timeout | The same | | 3.7 s |
| The f-th slowest follower sets the timeout | Two followers withhold votes and two need 700 ms per sync: view changes in 15 s | 6, with this rule removed | 0 |
| A new leader gets the SDK's queue | Seed 338 of `default-limits` | Over 5 s | 4.0 s |

A delayed, pausing, isolated or powerless leader, and one with a slow disk or CPU, give the same figures as before within 11 ms at the p99. Heartbeats with certificates also let a ring of partitions commit.
Those cases had 200 banks and 3,000 transfers/s. After a paused quorum the p99 was worse, 764 against 420 ms, and the cause is not known.

Through `restarts` at 70,000/s, the p99 is 56 ms without details and 64 ms with them. `benchmarks/degrade` has not compared the two designs on real processes.

## Where it differs from the plan

- **No route tag.** One byte of the nonce names the relayer. The only change of route that keeps a signature is from one replica to all, and each replica sees that from the name. Frames, admission and the bank loops are unchanged.
- **Lanes stay.** Eager streams would list every copy n times and acknowledge it n² times. A follower instead sends the bodies at once, and announces digests only if they are overdue. Peers check MACs, as for the leader's relays.
- **One exemption is new.** A leader reports that its uplink is full. That adds 200 ms to the limit of its round trip, and suspends the silence limit and one symptom of slowness. It never lengthens the timeout.
  The alternative was to halve the budget whenever the round trip rises by 10 ms. On a busy host that would move all banks to copies, and so add load. It was not built.
- **Probes stay,** because they find the fastest repliers and keep the leader from stretching the retry timeout.

## Wrong guesses

- Saturation first excused any round trip. A leader that reported it and delayed everything by 400 ms stayed. The test had passed because its first delay looked like silence; a mutation that it failed to catch showed that.
- Tests that withheld votes with a message filter became vacuous: the withholders formed certificates with their own votes and sent them in heartbeats.
- Latency alone could not tell an unreachable leader from overload, and large banks broadcast and so never saw a slow relay. Followers now tell the bank when the leader had to fetch its request.
- The pacer took the fifth message delay for a queue, which cost 10 ms more. It now scales those samples.
- Keeping the direct route through two slow round trips spared a stall all broadcasts, but the retry timeout then stayed too short. On `contended-hosts` the median p99 of eight seeds was about 610 ms, against 465 ms with a broadcast after the first.
  Before, it was about 500 ms. About 6% of the transfers are now ordered twice there, against 3%.

## The waits that remain

| Case | Measured | Count |
|---|---|---|
| Two censors, R = 380 | Slowest call 5.3 s; no answer for 4.5 s | Retry 0.76, announcement 0.57, two timeouts of 0.96, two view changes of 0.57 and the commit 0.76: 5.15 s |
| Two censors, R = 20, S = 250; 300 | 4.8; 5.6 s | Each timeout has 3S, each view change up to 2S and the commit up to 4S: 14S, plus 1.1 s or more |
| Two censors, R = 100, S = 280 | 6.2 s | The same, plus 10R |
| A needed replica with S = 1.5 s during a failover | 5.1 s | Its timeout, prepare and commit vote each depend on the last, and each must be durable before it leaves. With the sync in progress that is 3S to 4S, so no timer meets 5 s above S = 1.25 s in the worst phase |

The censors' counts bound this design, not every design: rotating leaders would need no timeout, at one more delay for every call.
One slow follower cannot lengthen the timeout, because a faulty leader's accomplice could claim to be that follower. A claimed loss of the voting record still ends a view: a faulty replica can really erase its disk.

The monitor went from 1,201 to 858 lines, with tests. The named constants of `consensus` and `client` went from 179 to 182, so the goal of half is missed: the monitor had only nine of them.
