# Five seconds under two censors

## Problem

With a round trip R of 20 ms and syncs S of 300 ms, the slowest call under two censoring leaders took 5.3 s. The log of one run divides that:

| Step | s |
|---|---|
| Until the first dropped request is due in a lane | 1.18 |
| Two timeouts | 1.83 |
| Two view changes | 1.06 |
| The commit | 1.21 |

The first step should take 0.5 s. But the SDK retries only its oldest request, to protect a full link, and a dropped request becomes the oldest only after a whole commit.

## Options

The slowest call in seconds, over two to four seeds of `measure_two_censors` in the simulator. The last two rows add up.

| R, S in ms | 20, 300 | 100, 280 | 100, 300 | 150, 200 | 380, 1 |
|---|---|---|---|---|---|
| Before | 5.3 | 5.3 to 5.7 | | 4.4 to 4.8 | 4.8 to 5.0 |
| An append waits up to S/4 for the certificate of the last one (not kept) | 4.1 to over 6 | 4.8 to 5.4 | 5.3 to 5.5 | 4.6 to 5.2 | |
| The SDK sends copies while a commit takes over 0.5 s | 4.7 | 4.8 | 5.1 | 4.2 to 4.4 | 4.3 to 4.4 |
| Followers announce after 200 ms + R/2 instead of 450 ms | 4.4 | 4.4 to 4.6 | 4.6 to 5.1 | | 4.2 to 4.3 |

The waiting append was to align the replicas' syncs, so that a commit takes 3S instead of 4S. It lowered the median in two of twelve runs. Probably a replica whose last block is one ahead of its peers' waits in vain, and the wait counts as sync time in both timeouts.

Copies cost a bank n times its bytes, and followers a signature check. So both the lowest recent latency and the latency that the round trip and the announced syncs explain must exceed 0.5 s.
A stall does not raise the first, nor a queue the second. A bank whose link is too slow for copies uses a follower, as after a redirect. Replicas now announce syncs from 200 ms on, instead of 300 ms.

Not built: a shorter timeout for the proposal alone. A censor would evade it by showing the proposal to three of five honest followers.

## Two tests that depend on the random numbers

| Test | Other seeds | Finding |
|---|---|---|
| `answer_every_call_soon_after_the_leader_pauses` | 1 of 16 fails | The slowest call took 240 to 243 ms in all six seeds that were read. In the failing one, an early answer shortens the commit gap with which it is compared |
| `stop_relying_on_repliers_that_are_late_or_silent` | 1 of 19 fails | Probably a bank first names the silent repliers after the warm-up, and then has its one delay. Repeated fetches give a p99 of 88 to 90 ms |

I first blamed the leader's link for a p99 of 192 ms under repeated fetches of payments. After a warm-up it is 75 ms, so the cause is each bank's one delay. Avoiding that needs 2f+1 repliers for every request.
Refusing repeated indexes would spare the link only under this behavior: a faulty follower can also fetch the 96 MiB of recent blocks in turn.
A leader would have to leave those to other replicas, which is not built.

## Other loads afterwards

`simulate --seed 1 --cases ...` with 1,800 banks at 70,000 transfers/s, one run each.

| Case | p50 / p99 / max, ms |
|---|---|
| `restarts` | 45 / 53 / 104 |
| `restarts --details` | 46 / 62 / 811. The slowest calls are unexplained |
| `steady --replicas 31` | 63 / 69 / 75, as before |
