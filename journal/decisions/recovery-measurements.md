# First measurements of recovery

Seven replicas and the load share one otherwise idle machine: 32 vCPUs (AMD EPYC, no AVX-512), 125 GiB
and one disk. The load is `month-end` at 70,000/s from 1,800 banks, with
`--rtt-ms 20 --replica-setting consensus.min_block_interval_us=2500`. **Each case ran once.** The
balances were verified after every load below.

## Catch-up, restart and refill

`benchmarks/recover STEPS -- OPTIONS`. A latency covers the whole step, not only the recovery.

| Commit | Steps and options | Ready after | p50 / p99 / p99.9 ms | Commit gap |
|---|---|---|---|---|
| 5349872 | `load:20`, `--history-size 3GB` | | 63 / 76 / 83 | 54 ms |
| 5349872 | then `catch-up:20`: 42.3 million missed, one peer lying | 10.9 s | 65 / 219 / 257 | 97 ms |
| 7c352f7 | `load:20`, `--history-size 3GB` | | 69 / 83 / 91 | 59 ms |
| 7c352f7 | `restart:15`, `--history-size 6GB` | 4.8 s | 72 / 288 / 324 | 129 ms |
| 7c352f7 | then `refill:20`: 6.3 GB, so 535 MB/s | 11.8 s | 76 / 109 / 132 | 67 ms |
| 7c352f7 | `restart:20`, `--accounts 20000000` | 17.5 s | 74 / 1,891 / 2,226 | 85 ms |
| 5349872 | `load:15`, `--accounts 20000000` | | 65 / 3,056 / 3,326 | 55 ms |

- **Catch-up meets its 20 s and misses its latency bound:** p99 is 2.9 times that without a fault,
  against 1.2. It spent 3.0 s verifying, 7.1 s transferring and 0.6 s executing, and rejected four
  invalid answers. The missed transfers were `bulk` ones, 2.7 GB; `month-end` records are larger.
- A restart raises p99 far more than a refill does. That points at local verification, which competes
  with the other six replicas for this machine's cores and disk. No profile confirms it.
- **Twenty million accounts have a p99 of seconds.** The first guess was the restart, but the run
  without a fault is worse. Commits do not stop. The cause is unknown; the 20 million reads of opening
  balances just before the load are one candidate.
- The first catch-up run never started: the liar forged certificates from its own start and stayed in
  its handshake. The script now lets it become ready first. In that run, `bulk` at 800,000/s with one
  replica down left 5% unanswered; 600,000/s held with a p99 of 139 ms.

## 60 GB, and the other sizes again, at aaff5a3

The same machine type, with the default `min_block_interval_us`. Each case ran once. The host was
shared: the vCPUs waited for 7 to 9% of their CPU time.

```sh
heronfield cluster init DIR --rtt-ms 20 --history-size 60GB   # 910 s
CLUSTER=DIR benchmarks/recover load:20 restart:60
BULK_RATE=800000 BULK_SECONDS=53 benchmarks/recover load:20 catch-up:20 refill:20 -- --rtt-ms 20 --history-size 3GB
benchmarks/recover load:15 -- --rtt-ms 20 --accounts 20000000
```

| State | Step | Ready after | p50 / p99 / p99.9 ms | Peak memory, GB | Estimated limit, GB |
|---|---|---|---|---|---|
| 60 GB | `load:20` | | 69 / 87 / 105 | **9.03 to 9.06** | 8.2 |
| 60 GB | `restart:60` | 43.1 s | 81 / 128 / 142 | **9.11 to 9.28** | 8.3 |
| 3 GB | `load:20` | | 65 / 83 / 97 | 1.31 to 1.35 | 1.8 |
| 3 GB | `catch-up:20`: 36.2 million missed, one peer lying | 13.3 s | 75 / 124 / 150 | 2.08 to **2.29** | 2.2 |
| 5.4 GB | then `refill:20`, the peer still lying | 14.1 s | 81 / 131 / 259 | 2.00 to **2.29** | 2.2 |
| 20 million accounts | `load:15` | | 68 / 87 / 124 | 4.17 | 4.9 |

Every step in the table verified its balances, with no unanswered call and no commit gap above 59 ms.

- **At 60 GB, p99 is 1.05 times that at 3 GB,** against a bound of 1.1.
- **The cold restart meets its 45 s** by 1.9 s; verifying took 41.1 s. The files are evicted from the
  guest's page cache only, and the other replicas share them through hard links. All seven replicas
  starting together from the one disk took 165 s.
- **Memory at 60 GB exceeds its limit** by 10 to 12%.
- **The refill misses its 500 MB/s:** 383 MB/s from start to ready, with one peer serving wrong state.
  No refill ran without that fault, or at 60 GB.
- **Catch-up misses its latency bound:** p99 is 1.50 times that without a fault, against 1.2. It was ready
  within 20 s, but had missed fewer than the intended 42 million: six replicas did not sustain `bulk` at
  800,000/s (p50 3.2 s, 6.0 million unanswered).
- The p99 of seconds at 20 million accounts did not recur.

## Peak resident memory per replica, at 5349872 and 7c352f7

The limit is 1 GiB + 3 × tables + 10 B per retained record. Record counts are estimated from sizes.

| State | Peak, GB | Limit, GB |
|---|---|---|
| 3 GB of history | 1.46 to 1.57 | 1.8 |
| 6 GB of history | **2.35 to 2.45** | 2.15 |
| 3 GB and 42 million further transfers | **2.43 to 2.47** | 2.25 |
| 20 million accounts | 4.1 to 4.3 | 4.9 |

## Faulty leaders

`heronfield-testkit chaos --rate 70000 --duration 16 --faults benchmarks/faults/NAME.csv` at 7c352f7,
with no violation and no unanswered call. A slow or censoring leader leaves no long commit gap, so the
slowest call stands in for the time until it is replaced.

| Schedule | Commit gap | Slowest call | View changes | Target |
|---|---|---|---|---|
| `leader-paused` | 686 ms | 888 ms | 1 | 1 s |
| `leader-isolated` | 681 ms | 877 ms | 1 | 1 s |
| `leader-slow` | 418 ms | 1,098 ms | 1 | 2 s |
| `leader-censoring` | 55 ms | 1,056 ms | 1 | 2 s |
| `two-bad-leaders` | 756 ms | 2,052 ms | 2 | 2.5 s |

## After the id index moved to one mapping

`measurements-of-formats-1-to-3.md` has the current figures. Memory at 60 GB fell from 9.0 to 7.7 GB, because the allocator had rounded
each shard up by an eighth. A pipeline of reading, verifying and replaying, together with loading the index by partition, took the
restart from 43 to 32 s.

Over 65 minutes at 70,000/s, the mean resident memory of three consecutive 18-minute windows rose by 13 to 46 MB per replica,
or 1 to 3%. A run of this length cannot tell fragmentation that levels off from a slow leak.

A refill beside a lying peer ran at 466 to 488 MB/s in three runs on the Zen 3 guest.

### The others' latency during a catch-up

On a quiet Zen 3 guest their p99 rose from 62 to 66 ms to 79 to 84 ms. A 60 GB restart, which reads and hashes far more but
writes nothing, costs only 9 ms, so I suspected the sync of each whole segment on the shared disk. The commit "Sync a catch-up's segments
in pieces, and fetch them more slowly" synced every MiB and fetched 280 instead of 350 MB/s. Three alternating pairs, while the host was busy:

| | Ready after, s | p99 before the fault, ms | p99 meanwhile, ms |
|---|---|---|---|
| Whole segments | 13.2 to 14.4 | 67, 78, 89 | 103, 88, 99 |
| In pieces, more slowly | 15.2 to 16.3 | 65, 91, 92 | 111, 84, 87 |

The noise exceeds the effect, so the suspicion is neither confirmed nor refuted, and a later commit removes the change.

## Where a catch-up's latency and a refill's time go

A stopped cluster with 3 GB and a gap of 40 to 47 million transfers was reused, with the p99 of every 100 ms. The host's load varied, so
each figure names the stolen cores. Each is one run.

### Latency

- **Much of it is the liar, not the recovery.** Peers ignore a replica that forges certificates, so every quorum needs all five others.
  With the liar and no recovery at all, p99 was 66.7 ms, against 77.2 ms with one.
- No phase stood out, and few stage steps took 10 ms. But the slowest of five WAL syncs is paid three times, and by its code the SDK's pacer
  then lengthens its interval by three times that standing delay.
- After the bulk load, each peer also works off its index backlog, reading whole segments at full speed.

Five threads that each write 16 kB and sync, beside one bulk thread:

| Bulk call | Read, MB/s | Slowest sync, p50 ms | Write, MB/s | Slowest sync, p50 ms |
|---|---|---|---|---|
| None | | 0.71 | | 0.71 |
| 1 MiB | 1,379 | 1.51 | 1,021 | 1.82 |
| 512 KiB | 1,271 | 1.21 | 980 | 1.23 |
| 256 KiB | 988 | 0.96 | 786 | 0.94 |
| 128 KiB | 750 | 0.84 | 614 | 0.81 |

So background calls are now 256 KiB, and served bytes count against the indexing rate. Verifying 3 GB under load takes 5.1 to 6.1 s instead of
3.5 s. Large states keep 1 MiB, and so does a load while nothing commits, since a cluster that restarts as a whole has no latency to protect.

| Version | Gap | Stolen cores | Ready after | p99 meanwhile | p99 afterwards, no fault |
|---|---|---|---|---|---|
| dc91f04 | 40 million | 0.03 | 15.8 s | 77.2 ms | |
| Small calls, yielding indexer | 43 and 45 million | 0.21, 0.31 | 16.6, 16.6 s | 77.1, 73.2 ms | |
| Also the changes below, and others to the heap, the pacer and history syncs | 42 and 47 million | 0.36, 0.07 | 16.7, 16.1 s | 78.7, 65.7 ms | 64.8, 62.2 ms |

The last two ratios are 1.21 and 1.06; their baselines include the index backlog. The runs do not isolate any one change. A lower priority for the
serving threads was not tried, because 14 cores were idle.

### Refill

**The shared disk is the limit**, because it both reads and writes each byte. A program that does only that reached 680 to 870 MB/s,
and 500 to 590 MB/s while the host was busy. On dc91f04 the disk was also nearly idle for 4.3 of 11.6 s.

| Change | Effect |
|---|---|
| Interleave the segments after the image with the earlier ones | Removes a final 2 to 3 s of applying 10 to 13 million records. A load of 5.8 GB from disk fell from 3.3 and 4.3 s to 2.3 and 2.5 s, together with the next row |
| Import: read and verify at once, prefetch the account look-up, fault pages in and hash on several threads, read a fetched image from the page cache | The image is loaded 1.4 s after the start; segments began at about 2.7 s before. Loading 20 million accounts fell from 4.4 and 4.9 s to 2.6 and 3.3 s |
| The first requests are overdue after 100 ms, not 500 | A liar had held up the segment roots for 0.5 s |
| A former liar is the last resort | It had stalled the window for about 0.5 s when its exclusion ended; 528, then 560 MB/s |
| Two writes of 512 KiB in flight, not one of 1 MiB | 439 against 415 MB/s, with 1.4 cores stolen |
| 24 requests per peer, not 16 | Not isolated. By calculation, 16 limited five peers to about 700 MB/s |
| **Failed:** four writes of 256 KiB | 404 against 454 MB/s for one of 1 MiB, with 1.1 and 0.6 cores stolen. A step has only about two segments to write |

Beside a liar, with 10 to 12 million records to apply, the receiver of dc91f04 refilled at 431 and 473 MB/s, and the new one at 560 MB/s; the others' p99 was
91 and 99 ms against 86 ms. Without the liar it was 536 MB/s and 77 ms. With 2 to 3 cores stolen, old and new reached only 387 and 419 MB/s.

`benchmarks/recover refill:11` with `--rtt-ms 20 --history-size 5500MB` gave 522, 587 and 611 MB/s, with a p99 of 235, 85 and 80 ms.
The 235 ms is unexplained. In the third run, the view change that lifts the fence delayed some requests by about 400 ms.

In this guest, the first touch of a huge page that the host has reclaimed takes about 8 ms. That is 0.4 s of a refill for the id index alone.
Fetching segments while the image loads could gain another second, and was not built.

### Three sittings on the Zen 3 guest

| Build | Catch-up: ready after | The others' p99 over that without a fault | Refill, MB/s |
|---|---|---|---|
| With the changes above | 14.9 to 15.8 s | 1.23, **2.34**, 1.13 | 459, 582, 600 |
| Freed memory is returned again; the host was contended during the refills | 14.2 to 15.9 s | **2.55**, 1.24, 1.19 | 412, 541, 587 |
| The pacer tolerates an eighth of the base latency | 14.0 to 15.9 s | 1.34, 1.203, 1.11 | 590, 630, 597 |

The two outliers, 142 and 158 ms without a commit gap, are unexplained. They fit a slow disk whose delay the pacer triples. All nine runs had bank threads at a
[lower priority](live-feeds.md#wake-ups-and-priorities), which later proved to raise the p99.
