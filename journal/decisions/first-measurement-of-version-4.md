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

The tail of `bulk` fits credit's first rate of 6 MB/s, which takes about half a second to grow to this load.
