# Measuring other systems

## Problem

The goals were set against figures of Autobahn and BFT-SMaRt from another processor, without network delay.
A ratio needs both sides on one machine. `measurements-of-formats-1-to-3.md` has the results.

## Set-up

Neither system, nor its harness, is in this repository.

| | Autobahn | BFT-SMaRt |
|---|---|---|
| Source | `neilgiri/autobahn-artifact` at `6d77e0307e9d` | `bft-smart/library` at `681cec8cf83e`, with Debian's Netty 4.1.48 and Bouncy Castle 1.72, on Java 17 |
| Changes | Listeners on loopback, `TCP_NODELAY`, RocksDB 7.8.3, microsecond logs | None |
| Load | Our open-loop client: 1 ms ticks, 128-byte transactions of mostly zeros, 2,300 latency samples a second | Our application with 2 million balances; 32 clients with one key; 100 transactions of 128 bytes per request, Poisson arrivals |
| Latency ends at | The third replica's commit, from its log | The third matching reply |
| Settings | One worker, batches of 500 kB or 5 ms, k = 4, fast path with a 5 ms timeout, two threads per process. For the highest rate: 1 MB or 50 ms, three threads | ECDSA on requests; log and checkpoints synced to disk; no batch timeout; at most 1,024 requests per batch, or 256 in the runs without delay; parallel collector, 3 to 6 GB of heap |
| Timeout | 1 s; for a kill 100 ms, or 200 ms with delay | 2 s; 1 s in the runs with delay |
| Run | 3 s of warm-up, then 10 s; 6 s after a kill | 12 s of warm-up, then 12 s; 8 s after a kill |

The delay came from a TCP proxy that holds every read for 10 ms, on all links between replicas and from clients.

## What went wrong

- **Autobahn with a short timeout often stops by itself.** In six of ten runs meant for a kill it committed nothing from before
  the kill onward. The log of a healthy run shows view changes from the start, while it waits for load; I did not find the cause. Of the four
  other runs, the table shows the two with delay; without delay the gap was 108 and 109 ms. Its default timeout of 1 s never stopped, but with a replica down the
  timeout recurs.
- **One run is not a capacity.** Autobahn held 1,500,000/s in the first run, with a p99 of 383 ms. Forty minutes later
  it reached 1,310,000/s twice, with a growing queue. Offered 1,900,000/s it reached 1,470,000/s.
- **BFT-SMaRt is faster here than in the earlier figures**: 510,000 to 546,000/s against about 340,000/s. The
  processor differs, and so does the limit on a batch's bytes, which I raised from 1 MB to 16 MB.

## On a second machine

`measurements-of-formats-1-to-3.md` has the figures from a Zen 5 guest. There, Autobahn's first timeout is 2 s longer, BFT-SMaRt runs 10 s of
warm-up and 8 s on huge pages, and latency starts at the scheduled send time. The first ones, on the Xeon:

| Case | Autobahn | BFT-SMaRt |
|---|---|---|
| 70,000/s: p50, p99 in ms | 6.9 to 8.3, 11.5 to 13.5 | 3.0 to 3.7, 180 to 267 |
| With 20 ms round trips | 72 to 74, 92 to 93 | 74 to 76, 103 to 140 |
| Commit gap after a kill, ms | 224 to 250 | 2,340 to 2,580 |
| Highest rate | 1,100,000/s | 510,000 to 546,000/s |

## Beside format 4

Three alternating runs at 70,000/s with 20 ms round trips, on an idle guest with 32 vCPUs and at most 0.1 cores of steal during Heronfield's runs.
Autobahn had the set-up above, with 4 s of warm-up and 10 s of load. Heronfield is 485ff350, with `benchmarks/measure month-end:70000:10 -- --rtt-ms 20` from a fresh cluster.

| | p50 ms | p99 ms |
|---|---|---|
| Autobahn | 72.1, 72.9, 73.5 | 92.2, 93.5, 93.3 |
| Heronfield | 44.9, 45.0, 45.2 | 48.7, 48.3, 49.2 |

The ratio of the p99 is 0.52. Autobahn's time includes the 10 ms from its client but no reply, which would add 10 ms and make the ratio 0.47. It also signs no transaction, syncs nothing and executes nothing.
Of its 23,338 samples per run, 2, 3 and 0 were uncommitted at the end. Faults and higher rates were not compared.
