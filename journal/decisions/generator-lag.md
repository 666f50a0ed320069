# The outliers of the p99 without a fault

## Problem

On a fresh cluster without a fault, `month-end` at 70,000/s had a p99 of 53 to 293 ms. The histories showed hardly any call above 70 ms from its
`invoke_us`, so the time was lost before the submission.

## Finding the cause

The guesses were page faults of a growing heap, the allocator's purges, a late return from `sleep`, and one long wait for a lock of the SDK. All were wrong.
A temporary patch of 19bb28b timed the generator thread's three steps, and read its scheduler statistics, per 100 ms. In the periods in which its lag grew:

| | Per 100 ms |
|---|---|
| Submissions made; scheduled | 5,200 to 7,900; 8,120 |
| In `submit_operations`; drawing arrivals; asleep | 85 to 89 ms; 11 ms; 0 |
| The longest single step | Mostly under 1 ms |
| On a core; of that in the kernel; waiting for a core | 83 ms; 50 to 80 ms; 16 ms |
| Page faults | Mostly 0 |

Nothing stalls. One thread submitted for all 1,800 banks, which leaves 12.3 µs per call. A submission took 4 to 17 µs, most of it in the kernel;
by reading, that is the wake-up of a sleeping SDK thread. Whenever the mean exceeded the budget for some tenths of a second, a queue grew.
The instrumentation alone raised the median p99 from 55.7 to 63.5 ms in eight alternating pairs, which fits a thread without slack.

## Decision

A generator thread gets 25,000 single transfers per second instead of 150,000. Real banks do not share one submitting thread, so the queue was an
artefact of the measurement. Latency still counts from the scheduled time. Traces get four threads instead of two on 32 cores; that was not measured.

Ten alternating pairs on a 32-core AMD EPYC guest, `benchmarks/measure month-end:70000:15 month-end:350000:5 -- --rtt-ms 20`:

| | Before | After |
|---|---|---|
| 70,000/s: p99 in ms | 59.1, 55.4, 78.7, 74.7, 182.3, 130.6, 53.2, 74.1, 187.2, 54.5 | 51.0, 51.2, 51.9, 52.2, 51.6, 51.6, 52.3, 51.4, 52.5, 52.0 |
| Generator's lag, p99 | 1.9 to 136 ms | 0.7 to 0.9 ms |
| Cores of generator; replicas | 4.8; 15.6 | 5.2; 15.6 |
| 350,000/s: p50; p99 in ms | 70 to 74; 112 to 125 | **78 to 87; 137 to 174** |
| Generator's lag, p99 | 16 to 30 ms | 4 to 10 ms |
| Cores of generator; replicas | 6.8; 17.9 | 8.1; 16.1 |

So 14 threads at 350,000/s are worse than 3: each sleeps between arrivals, and they take 1.3 cores from a machine that is nearly full.
The count is therefore capped at four, until 150,000 per thread need more. Four alternating pairs against 19bb28b, with the restructured code:

| p99 in ms | 19bb28b | With the cap |
|---|---|---|
| 70,000/s | 59.9, 62.4, 60.7, 95.9 | 51.9, 52.6, 52.8, 53.4 |
| 350,000/s | 136, 122, 127, 130 | 125, 126, 130, 139 |

## Consequences

- **This is no gain of the product.** A comparison with 19bb28b must give that commit the same generator threads, in `build_workload`, or report its `generator_lag_p99_ms`.
- At 350,000/s the generator's lag is still 18 to 34 ms, and neither thread count removes it without a loss elsewhere.
- The wake-up in the submitting thread is a real cost of the SDK, and a candidate for halving that cost.
