# Floods, and the cost of suspecting a leader sooner

## Problem

Every queue had a limit, but nobody had measured a flood. `heronfield-testkit flood` now sends ten kinds. Unless
it says otherwise, a figure is from one 8-core virtual machine that runs all seven replicas, three flooding banks or
two flooding replicas, and `month-end` at 20,000/s from 47 other banks for 15 s with 20 ms round trips. A flood
saturates that machine, so it is harsher than any deployment. Without one, p99 was 93 ms and a replica took 259 MB.
Memory is as `benchmarks/measure` prints it, in thousands of KiB.

## What grew

| Flood | First run: others' p99, view changes, peak memory | Cause | Fix | Next runs |
|---|---|---|---|---|
| `reads` | 2,644 ms, 0, 452 MB | A read takes about 5 bytes, so the run-ahead bound let millions queue in front of execution | The leader slows down while its execution lags | 385 ms |
| `unread_replies` | 19,743 ms, 2, 1,198 MB | 16 MiB of replies for each of 48 sessions | 32 MiB per bank thread in all | 587 and 634 ms, 0, 624 MB |
| `large_requests` | 1,243 ms, 1, 1,222 MB | A bank chooses its injected delay, and 8 MiB per connection waited for it | 2 MiB | 698 and 917 ms, 1,040 MB |
| `forwards` | 10,838 ms, 3, 828 MB | Junk forwards delayed the honest ones, so honest leaders looked slow | 6,250 forwards per second and peer | 157 ms, 0, 567 MB |
| `lookups` | 520 ms, 0, 491 MB | As for `reads` | The same, and a shorter backlog | 190 to 412 ms in six runs |
| `small_requests`, `oversized_frames`, `half_open`, `future_views`, `unread_transfers` | 77 to 297 ms, 0, 266 to 575 MB | | None needed | |

The first four fixes were measured together, along with turns that repay their excess. Before that, a bank with
256 KiB requests got sixteen times the share of one with 16 KiB requests.

Stopping altogether while execution lags was rejected: a stalled execution would then order no forwards and cost the view.

## Censorship

Times are from the virtual-clock cluster, from the followers' first sight of the request.

| Faulty leader | Before | After |
|---|---|---|
| Names the request in a block that never commits | 2.03 s | 1.13 s |
| Commits few but full blocks, or stays near the run-ahead bound | 1.83 s | 1.13 s |
| A colluding bank occupies the forwards | 1.75 s | 1.13 s |
| Two in a row with every excuse, while checkpoints take over a second | **6.58 s** | 4.30 s |
| The SDK's longest wait before followers see the request | 1 s | 0.5 s |

So the estimate that two leaders could break the 5 s was right. Three changes gave the last figure. One commit
timeout of 900 ms replaced two of 800 ms and 1.6 s. A stall now suspends it; restarting it with 500 ms left gave
4.50 s, and could be repeated. And the leader's backlog follows its commit rate, so that an honest pipeline is short
in time.

## Honest leaders that the shorter timeout replaced

Offering about twice the sustainable `month-end`, `uniform` or `bulk` rate caused no view change in ten runs. The
floods did, and each case had its own cause.

| Seen | Cause | Fix |
|---|---|---|
| Three view changes under `large_requests` | My per-bank share let each follower forward three 512 KiB requests instead of one | One large forward at a time |
| "Steadily slow" | A saturated leader's blocks still have spare room | Not slow above 32 MiB/s |
| One follower suspects | It lacked committed blocks that held the request | It first fetches them |
| Under `reads`, a view change in about one run of five | See below | |

For the last I first blamed a window counted in bytes, and then stalls of the shared disk. Both changes were kept, as
both cases can occur, and neither helped. Logging every replica's heights ten times a second showed 60 blocks in flight that committed one
per round trip. A follower fetches the bodies of at most 32 blocks, and a proposal that arrived beyond that limit
got its fetch only when its vote was due. Fetches are now refilled from the waiting proposals. That
alone took a window of 60 such blocks from 3.8 s to under 0.45 s in its test, and the next ten runs had no view change.

Under `large_requests` the leader's send queue to a slow follower reached 64 MiB, which closed the connection. Bodies are now
dropped above 16 MiB. View changes went from two in six runs to one in nine, too few to tell apart, and peak memory in
15 s from 886-1,074 to 912-979 MB.

## Large requests again

Under `large_requests` the view still changed. A timeout that grows with the request was rejected, because a colluding bank
could use it to bring two faulty leaders above 5 s. Logging each forward from follower to commit showed three causes.

- Forwards got half a block, 1 MiB, so behind any small one only one of 512 KiB fitted, and six followers needed six blocks.
  Unused halves now accumulate, up to two blocks.
- "Steadily slow" fired at about 20 MB/s, probably because the empty blocks of a leader with a full backlog count as spare room. A full block
  with a request above 256 KiB now exempts the forwards behind it.
- I expected those two to suffice, but 20 MiB still committed ahead of each forward. The leader proposed it within a block or two, behind
  16 MiB in flight. That limit had grown at 140 MB/s, and the rate then fell to a sixth. Each replica admits a different part
  of a flood, so the leader sends those bodies six times. It now has at most 4 MiB of such bodies in flight, plus one block.

Six runs on each of four machines per row, and twelve on each of the two slowest for the last:

| Version | Runs with a view change | Others' p99, ms | p99 of a large forward by machine, ms | Peak memory, MB |
|---|---|---|---|---|
| Before | 10 of 24 | 494 to 3,437 | 740 to 975 | 866 to 1,078 |
| The first two changes | 4 of 24 | | 653 to 988 | |
| All three | 2 of 24 | 265 to 748 | 263 to 361 | 552 to 638 |
| The same again | 0 of 24 | 288 to 496 | | 542 to 671 |

The limit may cost a little under overload. With `bulk` offered at 3.2 million/s, the means of five to seven alternating runs were 971,000/s
with it and 1,003,000/s without on one machine, and 1,080,000/s and 1,096,000/s on another. Single runs differ by 25%.

## Two censoring leaders again

4.30 s plus the SDK's 0.5 s left too little slack. Each figure is the worst over the moments at which the two leaders throttle
themselves: 45 combinations, and 180 for the last row.

| Version | Latency |
|---|---|
| Before | 4.30 s |
| The next leader gets the old forwards first, with 500 ms instead of 900 ms | 4.00 s |
| Also, throttling counts only if it starts within 200 ms of the forward | 3.83 s |

The test's original timing now gives 2.93 s, which would have overstated the gain. In the new worst case the first leader
throttles itself shortly before its view ends, so that the second can be exempt.

## Left open

The two view changes with all three changes had another cause: the leader was silent or committed nothing for about 600 ms, 2 s after the
cluster's start. Both were in the first run after a build on that machine. Why it stalled is not known.
