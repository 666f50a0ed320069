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

## 60 GB: not measured

At 5349872, `cluster init --history-size 60GB` took 699 s and 56 GiB of disk, and the run's time limit
ended 80 s later, before all seven replicas had verified their state from the one disk. Available
memory had then fallen by 64 GB, about 9 GB per replica, against a limit of 8.2 GB. There is no figure
for latency or for a restart at this size. A rerun needs about 20 minutes:

```sh
benchmarks/recover load:20 restart:45 -- --rtt-ms 20 --history-size 60GB
```

## Peak resident memory per replica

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
