# Measurements of format version 4

## Problem

The targets are ratios to the release, 19bb28b. [The earlier comparisons](first-measurement-of-version-4.md) used d15afceb in its place, and preceded the last changes to credit, look-ups and the history's writes.
So the final code was measured again. [The allowance](allowance-as-a-window.md) changed the SDK between the two sittings, so the second repeated some cases. Every run is listed.

Each sitting had a guest with 32 EPYC vCPUs to itself. *Steal* is the mean number of cores that its host withheld during a case. Every call was answered and every check passed.
Commit 485ff350, which keeps more blocks for observers, came later and was not measured.

## 19bb28b against 21fcfa79

Three alternating runs, each side with its own load generator and each case on a fresh cluster. Times are in ms.

| Case | Command |
|---|---|
| Restarts | `heronfield-testkit chaos --shipped-binary --faults benchmarks/faults/restarts-32-s.csv --rtt-ms 20 --profile month-end --rate 70000 --duration 32` |
| `bulk` | `benchmarks/measure bulk:1500000:5 -- --retention 1GB` |
| Flood | `BANK_RANGE=1-1797 benchmarks/measure flood:lookups:1798,1799,1800 month-end:70000:8 -- --rtt-ms 20 --retention 1GB --accounts 500000` |
| The others | `benchmarks/measure CASE -- --rtt-ms 20` |

Cores are the median of the whole machine's busy time in `/proc/stat` over seconds 7 to 14 of the command, in which the load runs. They include the generator, and exclude steal.

| Case | Figure | 19bb28b | 21fcfa79 | Ratio of the medians |
|---|---|---|---|---|
| Restarts | p50 | 47.0, 48.3, 59.6 | 46.9, 47.0, 53.5 | 0.97 |
| | p99 | 77.1, 62.9, 539.6 | 55.7, 56.1, 92.4 | 0.73 |
| | p99.9 | 102, 103, 777 | 86, 92, 121 | 0.90 |
| | Commit gap | 60, 62, 186 | 57, 65, 58 | 0.94 |
| | Steal | 0.1, 0.8, 5.6 | 0.0, 0.1, 3.8 | |
| The same with `--profile payments` | p99 | | 78.1, 73.7, 94.6 | 1.39 to `month-end` |
| | Cores; steal | | 22.0, 21.7, 19.9; 0.1, 0.1, 1.8 | |
| `month-end:70000:8` | p99 | 64.8, 59.3, 72.2 | 51.0, 50.9, 59.1 | 0.79 |
| | Cores | 19.1, 18.2, 16.5 | 13.2, 13.0, 13.4 | 0.72 |
| | Peak memory, MB | 783, 779, 783 | 812, 814, 822 | 1.04 |
| | Steal | 0, 0, 1.3 | 0, 0, 2.1 | |
| Seven more of those | p99 | | 58.9, 55.7, 50.8, 50.9, 50.7, 50.8, 51.5 | |
| | Steal | | 1.2, 0.3, then 0 | |
| `month-end:5000:8` | p99 | 47.1, 46.4, 55.4 | 47.8, 48.0, 48.8 | 1.02 |
| | p99.9 | 48.3, 47.5, 58.3 | 55.2, 61.4, 57.5 | 1.19 |
| | Cores | 11.2, 11.0, 8.8 | 5.9, 5.7, 6.1 | 0.53 |
| | Steal | 0, 0, 1.2 | 0, 0, 0.1 | |
| `uniform:70000:6` | p99 | 67.7, 70.5, 139.9 | 57.7, 58.6, 84.6 | 0.83 |
| | Steal | 0, 0, 4.1 | 0, 0, 1.8 | |
| `month-end:350000:6` | p99 | 128, 122, 661 | 150, 112, 140 | 1.09 |
| | Steal | 0, 0, 3.4 | 0, 0.2, 0.2 | |
| `month-end:700000:5` | p99 | 431, 455, 2,898 | 756, 1,908, 2,531 | 4.2 |
| | Thousands saved per second | 681, 682, 472 | 679, 598, 532 | 0.88 |
| | Steal | 0, 0, 1.8 | 0, 0.4, 0.4 | |
| `bulk` | p50 | 12.1, 9.1, 391 | 11.3, 13.2, 34.8 | 1.09 |
| | p99 | 32.9, 23.9, 1,153 | 51.0, 41.6, 142 | 1.55 |
| | Steal | 0, 0, 3.1 | 0, 0, 1.0 | |
| Flood | The others' p99 | 471, 514, 630 | 91, 58, 119 | 0.18 |
| | Steal | 0.1, 0.2, 1.6 | 0, 0, 0.4 | |
| `benchmarks/hsm 8 --rtt-ms 20` | p99 with the HSM; with a file | | 60.7, 60.6, 60.6; 46.9, 46.8, 46.9 | |
| `benchmarks/payments 70000 60 32 --rtt-ms 20` | p50; p99 | | 61; 119 | |

- **The ratio through restarts is not robust.** It rests on the release's 77 ms. The first two pairs give 0.72 and 0.89, and d15afceb took 57 to 63 ms in earlier sittings. About 0.9 is the likelier gain.
- **The three slow fresh clusters were the three with steal.** The other seven lie within 1 ms. But in the sitting below, one was slow without it.
- **700,000/s saturates the machine,** and this version sooner than the release. The cause was not examined.

## At 5469cc47, without the release

One run each, unless listed.

| Command | Result | Steal |
|---|---|---|
| `measure month-end:70000:8`, seven fresh clusters | p99 60.6, 51.9, 51.9, 52.1, 51.9, 51.9, 53.4 ms | At most 0.4 |
| `payments 70000 60 32 --rtt-ms 20` | p50 82 and p99 155 ms; all 4.2 million offers readable | 1.2 |
| `old-ids` | p99 of new transfers 74 ms alone and 174 beside old ids; of old ids 180 for bank 1 and 169 for the others | 0.8 |
| `national latency` | p50 54, p99 121, p99.9 169 and commit gap 84 ms; 5.0 GB of memory | 0.0 |
| `DURATION=40 national restart before` | Ready after 33.2 s, where reading 10.6 GB takes 8.4 s. The load's p50 was 158 and its p99 2,935 ms | 0.7 |
| Restarts with `payments` | p50 61, **p99 655** and commit gap 475 ms. It did not recur at 21fcfa79; the cause is unknown | 2.9 |
| Restarts with `month-end` | p50 47, p99 62, p99.9 88 and commit gap 58 ms | 0.2 |
| `degrade leader-throttling-lanes` | Replaced after 904 ms for `slow round trips or syncs`, with one view change; later p99 86 ms | 1.7 |
| `measure` with three loads before and after `queue:100`, and 500,000 accounts | p99 53.8, 53.2, 52.8 ms, then 57.4, 56.7, 57.3 | 0.0 |

`national ids` did not fit into the time, so the latency beside a billion ids is unmeasured. The release was not run on `national` or `old-ids`, so they have no ratio to it.

## At c8a61019, before the last changes

One run each on the same kind of machine.

| Case | Result |
|---|---|
| `chaos --shipped-binary` with `replace-all.csv`, 60 s | Commit gap 179 ms, longest stall of a bank 247 ms, p99 127 ms, no unanswered call |
| The same with `upgrade-all.csv`, 40 s | 134, 190 and 71 ms, no unanswered call |
| `degrade`: commit gap of `leader-power-loss`, `leader-isolated`, `leader-paused`, `two-bad-leaders`, `leader-slow` | 198, 198, 200, 251, 221 ms |
| `leader-censoring`, `leader-delayed`: replaced after | 741, 838 ms |
| `leader-ignoring-banks` | Not replaced; p99 65 ms |
| `leader-throttling-lanes` | Replaced after 3,715 ms; later p99 1,863 ms |
| `payments 70000 60 32 --rtt-ms 20` | Failed: the queries for details got no matching replies within 10 s |
| `DURATION=40 national restart before` | Ready after 32.7 s; the load's p99 was 6.4 s |
| `national faults --retention 4GB` | Restarts ready after 2.6 to 17.3 s. The check of its history ran into the time limit, so it printed no latency |

The simulated figures of release 0.4 come from [credit by rate](credit-by-rate.md), [full links](credit-on-idle-and-full-links.md), [the allowance](allowance-as-a-window.md), [two censors](two-censors.md) and [the uplink queue](uplink-queue.md).
[Large tables](large-tables.md) has the run with 100 million accounts, and [the id index](replica-id-index.md) the billion ids.

## Rows of formats 1 and 2 that left the documentation

[All runs of those versions](measurements-of-formats-1-to-3.md) describes the machines. "Before" names the commit that published a figure.

| Case | Result | Command | Machine | Format, commit |
|---|---|---|---|---|
| No delay | p50 10.9, 13.3 ms; p99 34, 52 ms | `measure month-end:70000:20` with `--history-size 3GB` | C, steal 4.2 and 5.7 | 1, before b9eac28 |
| | p50 4.5 to 4.8 ms; p99 9.4 to 11.3 ms | The same for 8 to 10 s, from an empty history | B | 1, before b9eac28 |
| Highest `bulk` rate, no delay | 1,808,000/s at a p99 of 149 ms. Offered 2,200,000/s, it saves 2,149,000/s at 3,478 ms | `measure bulk:RATE:60` with a full `--retention 3GB` | C, no steal | 1, before 59eb23a |
| Small requests, no delay | `uniform`: 499,000/s at a p99 of 96 ms. `month-end`: 699,000/s at 118 ms | The same with these profiles | C, no steal | 1, before 59eb23a |
| The leader loses power or is cut off | Commit gap 215 or 207 ms | `degrade failed` | 32 vCPUs | 2, before dde2764 |
| | Commit gap 309 to 343 ms | Faults injected by the hosts | Separate | 2, before dde2764 |
| No quorum for 25 s | The backlog drains in 2.6 s after pauses, and in 3.5 s after a power loss; no call is dropped | `degrade outages` | 32 vCPUs | 2, before dde2764 |
| Each kind of flood; 50 banks at 20,000/s | The others' p99 is at most 611 ms, against 87 to 99 ms; at most 0.73 GB | `measure flood:KIND:SOURCES month-end:20000:15` | 8 cores | 1, before b9eac28 |
| Catching up on 43 million transfers, one peer lying | Ready in 14.0 to 15.9 s; p99 meanwhile 72 to 83 ms | `recover catch-up:SECONDS` | B | 1, before b9eac28 |
| Load on 60 GB of state | p99 98 ms; earlier, 62.3 to 63.5 ms | `recover load:SECONDS` with `--history-size 60GB` | B | 1, before b9eac28 |
| Restart with 60 GB, not in the page cache | Ready in 32.5, 36.3, 43.7 s, where reading alone takes 28 s | `recover restart:SECONDS` | B, steal 1 | 1, before b9eac28 |
| Peak memory per replica | 1.3 to 1.4 GB with 3 GB of state; 7.7 to 8.05 GB with 60 GB | `recover` | B | 1, before b9eac28 |
| 1,800 live feeds | p50 63 to 66 ms; p99 88 to 110 ms. Through the three restarts, p99 111 ms | `heronfield bench --feeds` | C | 1, before b9eac28 |
| A statement page over HTTP from 60 GB, not cached, no delay | At most 75 ms; medians of 15 to 58 ms by kind of page | `recover statements:7` | B | 1, before 5fe5f7f |
| The gateway at 20,000 transfers/s | Adds 1.8 to 6.4 ms to the SDK's p50, and 5 to 37 ms to its p99 | `gateway CLUSTER` | C, steal 9 | 1, before b9eac28 |
| A statement of a million entries, by command | 4.4 to 4.8 s as CSV; 7.9 to 8.7 s as camt.053 | `features`, with four banks | 8 vCPUs | 1, before 5dfe675 |
| Files, by command | A million CSV rows take 4.7 to 5.5 s, and 50,000 pacs.009 payments 0.6 to 0.8 s, both without today's checks for repeated payments | `features` | 8 vCPUs | 1, before 5dfe675 |
| Seven sites, round trips of 10 to 70 ms | p50 99 to 108 ms; p99 144 to 166 ms. With 31 replicas, which fill the leader's uplink, p99 395 to 598 ms | `heronfield bench --bank-range` on each machine of banks | Separate; further replicas have 4 cores | 1, before b9eac28 |

## Further cases of the release

Three alternating runs of 19bb28b and f419777c, each with its own scripts. Times are in ms.

| Case | Release | Format 4 | Steal in cores: release; format 4 |
|---|---|---|---|
| `month-end` without delay: p50 | 6.6, 6.2, 6.2 | 9.0, 8.6, 22.5 | 0.1, 0.5, 0.3; 1.2, 1.1, 4.5 |
| Its p99 | 39.7, 16.2, 28.0 | 25.9, 18.7, 46.2 | |
| `outage-paused`: seconds to drain | 3.02, 2.62, 2.84 | 3.21, 2.63, 4.15 | 0, 0, 1.2; 0.2, 0.1, 1.1 |
| Its first commit | 570, 455, 878 | 499, 1,091, 1,192 | |
| Its longest stall of a bank | 659, 508, 557 | 674, 734, 898 | |
| Ordered twice, %; view changes | 0.47, 0.46, 0.48; none | 6.65, 5.29, 6.78; one each | |
| Feeds: p99 of the delivery | 111, 111, 876 | 65, 67, 148 | 0, 0.1, 7.5; 0.1, 0.3, 5.1 |
| `bulk` at 2,200,000/s: thousands saved per second | 1,967, 1,805, 1,595 | 1,679, 1,534, 1,753 | 0.2, 0.6, 2.0; 0.8, 1.0, 0.1 |
| Its p50 | 401, 475, 989 | 607, 1,001, 558 | |
| Unanswered | 0, 0, 204,000 | 0, 561,000, 0 | |

The causes were not examined. `benchmarks/features` gave no figures: the release exceeded the 90 s allowed, and format 4 refuses the script's large file, whose rows have the accounts, amount and time of its first payment.
A million other rows took 6.0 s with `submit`, in one run on a busy machine.

## What release 0.4 published

These tables left `docs/performance.md` with version 5. "This version" in them is format 4.

### Targets

Times are in ms. The *release* is 19bb28b (format 3). A ratio to it divides the medians of three alternating runs, of which the third pair had a contended host.

| Case and command | Goal | Result | Ratio | Status | Commit |
|---|---|---|---|---|---|
| A follower and two leaders restart within 32 s: `chaos` | p99 0.78 × the release, and 50 on a quiet host; p99.9 and commit gap no worse | p50 47, 47, 54. p99 56, 56, 92 against 77, 63, 540. p99.9 86, 92, 121 against 102, 103, 777. Gap 57, 65, 58 against 60, 62, 186 | 0.73; 0.90; 0.94 | **Missed**: the ratio of the p99 is within the release's spread, whose quiet runs have 57 to 63 | 21fcfa7 |
| Ten fresh clusters: `measure month-end:70000:8` | No p99 above 1.15 × their median | 51, 51, 59, 59, 56, 51, 51, 51, 51, 52 | 1.16 | **Missed** | 21fcfa7 |
| Busy cores at 70,000/s; at 5,000/s: `measure` | 0.55 ×; 0.4 × the release | 13.2, 13.0, 13.4 against 19.1, 18.2, 16.5; 5.9, 5.7, 6.1 against 11.2, 11.0, 8.8 | 0.72; 0.53 | **Missed** | 21fcfa7 |
| `uniform`; `month-end` at 350,000/s; at 700,000/s: `measure` | p99 0.8 ×; 0.5 × the release; 150 | 58, 59, 85 against 68, 71, 140; 150, 112, 140 against 128, 122, 661; 756, 1,908, 2,531 against 431, 455, 2,898 | 0.83; 1.09; 4.2 | **Missed** | 21fcfa7 |
| `payments` through those restarts, on 1 Gbit/s links: `chaos` | p99 1.25 × that of `month-end` | Without a link limit: 78, 74, 95 against 56, 56, 92; once 655 at 5469cc4. Simulated with it: 62 against 53 | 1.39 | **Missed** | 21fcfa7 |
| Bursts and fourfold overload on 20 to 1,000 Mbit/s: `simulate` | Commit gap 1 s; one view change; 90% of capacity | Simulated: gap at most 722. Overload fills 71 to 87% of 20 Mbit/s and about 95% of 50 and 200, or 74% around a view change; on starved cores it changes the view twice | | Gap met; the rest partly **missed** | 72e43e3 to 6d253bd |
| Two faulty leaders in a row, with round trips to 380 or syncs to 300 | No call over 5 s | Simulated: 4.3 to 4.6 s, but up to 5.1 s with syncs of 300 and round trips of 100 | | **Missed** in that combination | fbb98de |
| 31 replicas: `simulate --cases steady --replicas 31` | p99 0.4 × that without relays | Simulated p99 69, against 151 | 0.46, one run each | **Missed** | b13b743 |
| 25 million accounts at 200,000/s, five restarts: `national latency` | p99 75 | p99 121 | | **Missed** | 5469cc4 |
| 100 million accounts, across an image write, on 8-core machines: `national send` | p99 100 | p99 185 for 120 s. Three replicas were then unready for 5.1 s, so 4,815 overall | | **Missed** | Before d32c3b8 |
| 25 million accounts, killed at the worst moment: `national restart before` | Ready in 15 s | 33.2 s; meanwhile p99 2,935 | | **Missed** | 5469cc4 |
| 50,000 old ids/s beside 100,000 new transfers/s: `old-ids` | Old ids: all answered, p99 1 s. New transfers: p99 1.25 × | All answered, p99 169 to 180. New transfers 174, against 74 alone | 2.35 | Met; **missed** | 5469cc4 |
| A billion ids: `national ids` | 2 bytes of memory per id; p99 through restarts within 5% | 1.92 bytes | | Met; p99 **not measured** | Before af0d312 |
| All replicas are replaced; upgraded: `chaos` with `replace-all.csv`; `upgrade-all.csv` | All calls answered; commit gap 1 s | All answered; gap 179; 134 | | Met | c8a6101 |

### Other figures

| Case | Result | Command | Commit |
|---|---|---|---|
| No fault, alternating with [Autobahn](peers.md#beside-format-4) on another idle machine of that size | p50 45, 45, 45 and p99 49, 48, 49. Autobahn, up to its third commit and without a reply: p50 72, 73, 74 and p99 92, 94, 93 | `measure month-end:70000:10` | 485ff35 |
| `month-end` without delay | p50 9.0, 8.6, 22.5 and p99 26, 19, 46; the release 6.6, 6.2, 6.2 and 40, 16, 28, on a less contended host | `measure month-end:70000:10` | f419777 |
| `bulk`, offered 2,200,000/s for 5 s without delay | 1.68, 1.53, 1.75 million/s; the release 1.97, 1.81, 1.60. One run of each left calls unanswered | `measure` | f419777 |
| No quorum for 25 s | The backlog drains in 3.2, 2.6, 4.2 s; the release 3.0, 2.6, 2.8 | `degrade outage-paused` | f419777 |
| 1,800 live feeds | p99 65, 67, 148; the release 111, 111, 876 | `heronfield bench --feeds` | f419777 |
| `bulk` at 1,500,000/s without delay | p99 51, 42, 142; the release 33, 24, 1,153 | `measure bulk:1500000:5` | 21fcfa7 |
| Three banks [flood](../../docs/testing.md#floods) look-ups | The others' p99 91, 58, 119; the release 471, 514, 630 | `measure flood:lookups:…` | 21fcfa7 |
| 70,000 encrypted offers/s from 32 banks while the leader is killed | p99 119; all 4.2 million readable | `payments 70000 60 32` | 21fcfa7 |
| One bank at 5,000/s with an HSM of 100 signatures/s | p99 61, 61, 61; with a key file 47, 47, 47 | `hsm 8` | 21fcfa7 |
| A million queued transfers | p99 57, 57, 57; before 54, 53, 53 | `measure queue:100` | 5469cc4 |
| The leader loses power, is cut off or is paused; two leaders are silent | Commit gap 198, 198, 200; 251 | `degrade failed` | c8a6101 |
| The leader censors; sends 60 ms late | Replaced after 741; 838 | `degrade` | c8a6101 |
| The leader syncs slowly, pauses repeatedly or shares a core | Replaced after 790, 190, 887 | `degrade degraded` | Before 9cdbb02 |
| An idle start with 25; 100 million accounts | Verified in 6.1 to 6.7 s with 5.8 GB of memory; 10.1 to 12.4 s with 17.9 GB | `national load` | Before df34c62 |
| Restarts with 100 million accounts under load, on 8-core machines | Ready in 28 to 72 s; an empty replica without load in 135 s | `national replica` | Before d32c3b8 |

This version has no figure for other floods, catching up, 60 GB of state, statements, the gateway, files or seven sites.
[Earlier versions do](measurements-of-formats-1-to-3.md): a restart with 60 GB took 33 to 44 s.

### Worse than the release

- At 700,000/s the p99 is 4.2 times the release's, and the cluster saves 679,000, 598,000 and 532,000/s, against 681,000, 682,000 and 472,000. At 350,000/s the p99 is 1.09 times the release's, within the spread.
- The p99 of `bulk` is 1.55 times the release's, and the p99.9 at 5,000/s is 1.19 times. A bank that starts to send waits for [credit](../../docs/protocol.md#credit).
- Without delay the p50 is 1.45 times the release's. After an outage the first commit takes 1.9 times as long, and the backlog 1.13 times.
- A replica takes 4% more memory at 70,000/s.
- A leader that shares a core was replaced after 887 ms instead of 577 with the release's data path, in one run. One that ignores the banks stays, at a p99 of 65 ms. One that also throttles the lanes stayed for 884, 3,715 and 904 ms, against 968.
- A slow successor of a slow leader can stay, and old look-ups on slow disks can delay other banks by seconds. Both are [known issues](../../docs/known-issues.md).
