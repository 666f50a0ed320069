# Credit, the relay budget and deferred certificates, measured together

Old is d15afceb, which has the data path of 19bb28b and today's load generator. New is 8f22b220 with the deferred slow path, before its last fix of the SDK.
Three alternating runs on a quiet guest with 32 EPYC vCPUs, at most 0.5 cores of steal. All runs verified, with no unanswered call.

| Case | Old | New | Ratio of the medians | Goal |
|---|---|---|---|---|
| Restarts within 32 s, p99 ms | 63.2, 59.0, 58.1 | 60.3, 58.2, 60.2 | 1.02 | 0.78 |
| Its p99.9 | 103, 101, 101 | 94, 88, 87 | 0.87 | 1 |
| Its commit gap | 56, 61, 60 | 62, 60, 58 | 1.00 | 1 |
| Its cores, with the generator | 20.9, 21.0, 21.0 | 18.5, 18.5, 18.5 | 0.88 | 0.55 without faults |
| `uniform` at 70,000/s, p99 | 76.6, 74.1, 72.2 | 56.6, 63.4, 58.8 | 0.79 | 0.8 |
| `month-end` at 350,000/s, p99 | 127, 120, 116 | 120, 129, 156 | 1.08 | 0.5 |
| `bulk` at 1,500,000/s for 5 s without delay, on a new cluster: p50 | 9.1, 8.8, 8.3 | 13.4, 15.9, 14.7 | 1.67 | 1.1 |
| Its p99 | 23, 19, 21 | 461, 453, 450 | 22 | 1.1 |

The p99 through restarts has not moved. The replicas took 13.2 cores, against the 9.7 that [the deferred slow path](cost-per-block.md) measured alone without faults.
The second read per block, the 9 s with a replica down, and credit are candidates; none was measured by itself.

## A second sitting, at 862a22f6

Only the first pair was quiet. The new build's other runs had up to 11 cores of steal.

| Case | Old | New |
|---|---|---|
| The leader is paused: commit gap, ms | 224, 206, 208 | 211, 196, 200 |
| The leader sends 60 ms late: replaced after, ms | 838, 835, 833 | **Never within 6 s** |
| Its p99 afterwards | 76, 65, 65 | 205, 205, 210 |
| `month-end` without delay, p99 | 8.7, 12.3, 27.4 | 10.0, 99.7, 31.8 |
| `bulk` at 1,500,000/s for 3 s, p99 | 17, 25, 23 | 511, 514, 535 |
| The same again for 4 s, with new sessions | 22, 22, 27 | 360, 695, 548 |
| `old-ids`: p99 of new transfers alone | Not run | 53, 88, 68 |
| Beside the old ids, all of which were answered | Not run | 390, 1,260, 464 |

- **The late leader.** By reading: its delay fills its uplink window, so it reports that it is saturated, and followers then allow its round trip 200 ms more. That exemption has to go; the simulator's tests did not show its cost.
- **`bulk`.** The first guess was credit's first rate of 6 MB/s. The second load on the same replicas refutes that as the only cause. Candidates are the sessions' own start, a capacity lowered by false congestion on loopback, and the relay budget of 600 Mbit/s.
- The run without delay with a p99 of 100 ms had a p50 of 41 ms and only 0.3 cores of steal. It is unexplained.

## A third sitting, at a2032250

Three alternating runs against d15afceb. The host took 0.7 cores during the new build's third run with restarts, and 1.3 to 2.6 during the old build's second `uniform` and 350,000/s.

| Case | Old | New | Ratio of the medians | Goal |
|---|---|---|---|---|
| Restarts within 32 s, p99 ms | 62.0, 58.7, 57.4 | 54.9, 55.6, 91.9 | 0.95 | 0.78 |
| Its p99.9 | 103, 101, 101 | 90, 91, 128 | 0.90 | 1 |
| Its commit gap | 61, 59, 60 | 65, 66, 64 | 1.08 | 1 |
| No fault, p99 | 62.9, 52.4, 52.3 | 52.6, 53.7, 54.1 | 1.02 | |
| Its p99.9 | 73, 57, 59 | 86, 86, 87 | 1.45 | |
| Its cores, with the generator | 20.8, 20.8, 20.9 | 14.1, 14.2, 14.9 | 0.68 | 0.55 |
| 5,000/s for 5 s, cores | 10.5, 10.6, 10.4 | 5.7, 5.7, 6.0 | 0.54 | 0.4 |
| Its p99 | 47.0, 47.7, 46.8 | 55.3, 55.5, 56.2 | 1.18 | |
| `uniform` at 70,000/s, p99 | 74.8, 89.7, 69.6 | 57.5, 57.4, 61.1 | 0.77 | 0.8 |
| `month-end` at 350,000/s, p99 | 129, 172, 114 | 112, 110, 147 | 0.87 | 0.5 |
| Beside a flood of look-ups, p99 | 894, 762, 361 | 744, 1,329, 983 | 1.29 | 1.1 |

The higher tails of the short runs fit [the start of the load](slowest-calls.md), which waits for credit; this sitting did not separate it. The old build is slow under the flood too, so most of the loss since format 1 is older than the read-ahead.
