# Batching in the SDK

## Problem

A broadcast request costs one signature, seven verifications and fourteen TLS messages whatever its
size: about 320 µs of CPU by the microbenchmarks. `uniform` at 500,000 transfers/s gives each of
1,800 banks 278 transfers/s, so one request per transfer would need 160 cores, and a bank must wait
tens of milliseconds to collect a useful batch. At low load the same wait would be most of the
latency. A bank knows nothing of the other banks' load except through its own latency.

## Options

| Policy | Outcome |
|---|---|
| Send at once | Measured below as `0, 0`. It still batches whatever arrives while the network thread is busy |
| A fixed delay | Not built: no one value suits both 3 ms and 500 ms targets |
| At most k requests in flight (Nagle) | Not built: with k = 1 a busy bank waits half a round trip on average, 26 ms against a budget of 5 |
| An interval of `a × base latency + b × queueing delay` | Chosen, with a = 0.125 and b = 0.5. An idle bank sends at once. Queues lengthen every bank's interval, which removes requests and so drains the queues |

The smoothed latency follows a lower sample at once and a higher one by a quarter, so a view change
or a burst of large reads does not leave a bank batching for long afterwards.

## Measurements

`month-end` at 70,000/s, 1,800 banks, 2 million accounts, 20 ms round trips, 6 to 8 s per run. The 32
cores were shared with builds and other clusters; "runnable" is the mean count of runnable threads
on the machine. Every run verified.

| a, b | Requests | p50 / p99 in ms (transfers per request, runnable), per run |
|---|---|---|
| 0, 0 | broadcast | 258 / 881 (4.3, 63) |
| 0.125, 0.5 | broadcast | 298 / 890 (7.1, 75); 86 / 147 (3.8, 33) |
| 0.125, 0.25 | broadcast | 112 / 206 (4.1, 66) |
| 0.06, 1 | broadcast | 98 / 149 (4.2, 38) |
| 0, 0 | direct | 599 / 2,863 (4.1, 81); 870 / 4,854 (5.3, 149); 904 / 3,494 (5.4, 97) |
| 0.125, 0.5 | direct | 661 / 2,812 (8.5, 141); 755 / 3,604 (8.4, 99); 96 / 246 (4.0, 98) |
| 0.06, 0.5 | direct | 1,551 / 5,292 (10.0, 109); 181 / 619 (5.3, 149); 58 / 133 (2.6, 58) |
| 0.06, 1 | direct | 807 / 2,587 (10.0, 128); 312 / 643 (8.7, 174); 154 / 398 (6.3, 83) |
| 0.125, 0.25 | direct | 752 / 4,813 (8.2, 168); 90 / 345 (3.7, 72); 207 / 502 (5.1, 93) |

**These runs do not rank the constants**: one setting varies 25-fold with the other work on the
machine. They show that the feedback works (2.6 transfers per request at a p50 of 58 ms, 8 to 10 above
600 ms, against 4 to 5 without pacing), and that no run without pacing had a p50 under 250 ms. The
values of a and b come from the budgets: 0.125 × 52 ms adds about 3 ms at the median.

## What went wrong

- **Signing again after one second of silence amplifies overload.** `bulk` at 1,000,000/s for 8 s on
  the loaded machine saved 29,000/s, at 45 transfers per request for groups of 1,000, and then
  answered nothing for 60 s. Resetting the timer whenever an earlier request was answered was meant
  to prevent this; with 1,800 banks each has too few requests for it to fire. The session now has a
  congestion window and waits longer for a request that is queued.
- **Batching alone was expected to pay for the fourteen messages.** Most of 1,800 banks have nothing
  to batch within a few milliseconds. Small requests now go to the leader alone.
- **One mutex around the whole session** let a network thread that was preempted while signing block
  the bank's callers. Only the queue is shared now. The gain was not measurable under the noise, and
  neither was that of a mutex that does not yield.

## Cost of the load generator

Against seven mock replicas that answer at once, with broadcast requests:

| Load | Result |
|---|---|
| `bulk` 2,200,000/s | Sustained: p50 3.4 ms, p99 36 ms, 930 MB |
| `uniform` 500,000/s | 495,000/s at 18.5 transfers per request, p99 1.0 s, 640 MB. In a second run, which had too little CPU to keep up, generating took 0.7 cores, recording 0.3 and the SDK's threads 2.6 |
| `month-end` 70,000/s | Generating 0.18 cores, recording 0.08, the SDK's threads 3.2 |

The generator threads waited for a core five times as long as they ran, and that delay counts as
latency, so the report now shows it as `generator_lag_p99_ms`.

## Reading history

A page holds 1,000 entries and its end is known only from its reply, so the first reader fetched one
page per round trip. At 20 ms that is slower than the largest bank's feed grows at month end (over
17,000 entries/s), so a resumed feed would never have caught up. The reader now guesses spans from
the density of earlier pages and keeps eight in flight. One run each, on the same history:

| | One page per round trip | Eight |
|---|---|---|
| Feed, 287,953 entries | 17.6 s (16,000/s) | 6.1 s (47,000/s) |
| Statement, 37,852 entries | 2.7 s, 38 pages | 1.4 s, 68 pages |

The heartbeat pages of an idle ledger are byte-identical, so counting each payload once would silence
a live feed. A replica that repeats a payload after its quorum therefore starts a new count.

## Later change

The fixed part of the interval is now divided by the square root of the last batch's size: a wait delays
every operation of a batch but saves only one request. It was measured only together with the MACs of
`decisions/request-routing.md`.
