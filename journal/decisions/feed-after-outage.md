# Feed lag after outages

## Problem

`heronfield-testkit chaos --banks 20 --accounts 200000 --rate 70000 --duration 330 --retention 1GB --rtt-ms 20 --seed 1179503
--feeds` had a feed p99 of 74.6 s on 8 cores, although no outage exceeded 11.7 s. No record was missing.

On 32 cores the same seed gave only 12.7 s, and killing five replicas for 10 s gave 12.9 s. The defect needs a second outage
while the feed reads the gap of the first, and little spare CPU. The rows of that seed's `faults.csv` from 116,462 to 156,501 ms,
moved 114 s earlier, reproduce it with `--duration 80` under `taskset` with 8 cores: p99 57.7 s. That is the short schedule below.

## Cause

From the log of the largest bank in that run:

| Second | Event |
|---|---|
| 10 | The first outage has ended. The feed starts to read a gap of 186,000 records |
| 12 to 14 | All replicas restart. The SDK resends its page query and its subscription on reconnection. The replicas refuse both with `not_ready`, which the SDK ignored for queries |
| 20 | The page query succeeds, after its timeout has doubled twice |
| 30 | The gap is read. Only now does the feed notice that it has no subscription. Meanwhile the backlog of both outages has committed, so the next gap is 1,509,000 records |
| 30 to 80 | All 20 banks read their gaps. This one advances 30,000 records a second and the history 70,000. The live buffer overflows from second 40, which causes a further gap of over 2 million |

## Changes, all in the SDK

1. A feed renews a silent subscription after 2 s even while it reads a gap.
2. A query that a replica refuses with `not_ready` is sent to it again after 100 ms, until it has f+1 replies. The same
   threshold applies on reconnection, where one reply used to suppress the resend. The request is identical, so pools hold it once.
3. The SDK accepts pages for up to 64 unexpired subscription requests instead of the newest four. It signs one every 2 s during an outage, and
   whichever is ordered last replaces the others. This was found by reading the code; no log proves that it occurred.

## Results

Each pair ran at the same time on two sets of 8 cores of a busy 32-core machine (load average 40 to 90; steal was not recorded).
The changes were not measured apart. A feed's latency includes that of the transfer, so the calls' p99 is about its lower bound.

| Schedule | Before: feed p99, p99.9 s (calls' p99) | After |
|---|---|---|
| Short | 23.0, 24.6 (11.4) | 14.5, 16.0 (13.2) |
| Short | 18.3, 20.2 (10.3) | 11.5, 12.8 (11.0) |
| Short | 20.4, 25.7 (10.8) | 12.3, 13.6 (11.3) |
| The whole seed, which did not repeat its 74.6 s | 16.3, 21.2 (11.5) | 11.0, 14.1 (9.8) |

## Not changed

| Suspect or option | Finding |
|---|---|
| The read budget | Wrong guess: the largest bank had no throttled query in the run above |
| A cap on the retry timeout | Not built. Each retry is a new request that replicas execute too, and rounds already exceeded 2 s under load |
| Faster gap reads | [Done later](../bugs/feed-lags-after-outages.md). On saturated replicas a long gap still closes more slowly than the history grows. One short page also reduces the next rounds to 1, 2 and 4 pages, because buffered pages count towards the limit of 8 |
