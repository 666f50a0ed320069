# Measurements of format versions 1 to 3

Seven replicas, 1,800 separately keyed and connected banks, 2 million accounts and default settings, with
signatures, TLS, durable votes, execution and checkpoints. Replicas and load share one machine and one disk
unless a row says otherwise. Latency runs from the scheduled send time to the third matching reply; see
`bench`. **A row is a single run unless it gives a range**, so differences under a quarter mean
little.

| Machine | Hardware |
|---|---|
| A | 32 vCPUs of an Intel Xeon (Emerald Rapids, AVX-512 IFMA), 125 GiB, one virtual disk |
| B | 32 vCPUs of an AMD EPYC (Zen 3, no AVX-512), 125 GiB, one virtual disk |
| C | 32 vCPUs of an AMD EPYC (Zen 5, AVX-512 IFMA), 125 GiB, one virtual disk |

*Steal* is the number of cores that other guests of the host took during a run. It decides most misses below. The rows stem from several commits.

## Against format version 2

Three alternating pairs of `benchmarks/measure month-end:70000:30 -- --rtt-ms 20` on 32 vCPUs of an AMD EPYC.
The median and the processor time are unchanged. The p99 was higher in two of the three pairs, for an unknown reason.

| Figure | Version 2 | Version 3 (commit e23af96) |
|---|---|---|
| p50 ms | 48.4, 47.9, 46.5 | 47.6, 47.0, 46.3 |
| p99 ms | 59, 56, 55 | 57, 73, 96 |
| Commit gap ms | 45, 43, 44 | 44, 44, 43 |
| CPU seconds per run | 756, 736, 754 | 741, 753, 762 |
| Steal | 1.6, 1.1, 0.1 | 0.7, 0.3, 0.0 |

The other tables of this page predate version 3; their "Current" is version 2.

## Against release 0.1

Alternating runs from an empty history, with 20 ms round trips; each cell lists its runs or their range. *Separate* means seven 8-core
machines for the replicas and six for the banks, at 1 Gbit/s each. Their traffic crosses user-space tunnels, and their hosts are shared.

| Case | Figure | 0.1 | Current |
|---|---|---|---|
| [Restarts](#peak-load-through-restarts) within 30 s, one machine | p50 ms | 56.3, 60.7, 58.6 | 50.9, 49.2, 50.4 |
| | p99 ms | 75.6, 91.8, 87.1 | 78.0, 76.0, 77.4 |
| | p99.9 ms | 126, 139, 142 | 125, 114, 111 |
| | Commit gap ms | 97, 80, 102 | 70, 73, 64 |
| | Steal | 0.1, 1.4, 0.4 | 1.2, 0.5, 0.7 |
| `month-end` at 70,000/s, separate | p50; p99 ms | 68 to 73; 95 to 100 | 63; 89 to 92 |
| | Busy cores of all machines | 23.5 to 24.4 | 24.4 to 25.1 |
| `month-end` at 600,000/s for 12 s, separate | p50; p99 ms | 138 to 158; 614 to 1,211 | 100 to 117; 510 to 763 |

The next runs shared one machine with a steal of 5 or more, which was highest in the first pair. Their ranges overlap, so they show neither a gain nor a loss.

| Case | Figure | 0.1 | Current |
|---|---|---|---|
| Restarts within 30 s | p99 ms | 11,379, 180, 146 | 5,468, 148, 163 |
| | View changes | 2, 2, 2 | 6, 2, 2 |
| 20,000/s through the gateway | p99 ms | 5,349, 81, 75 | 3,557, 67, 66 |
| `uniform` at 70,000/s | p99 ms | 246, 218, 205 | 1,988, 165, 328 |
| `month-end` at 700,000/s, no delay | Thousands saved/s | 254, 339, 386 | 128, 338, 337 |
| `bulk` at 2,100,000/s, no delay | Thousands saved/s | 439, 572, 503 | 372, 776, 1,015 |

## Failing and degraded replicas

`month-end` at 70,000/s with 20 ms round trips. On one machine the command is `benchmarks/degrade CASE`.
On separate machines the hosts inject the faults of links, disks and power. Their clocks differ by up to 180 ms, so a commit gap is the longest
that one machine of banks saw; other times there can be off by that much. Each value is one run, and bold ones miss the goal.

### Degraded leaders

The p99 from 2 s after the fault, over that before it. For the site it is the p99 after 30 s, over that with a central leader. The goal is 1.25.

| The leader | One machine | Separate | Replaced after |
|---|---|---|---|
| Sends 60 ms late | 0.97 | 1.14, **1.51, 1.32** | 0.8 to 0.9 s |
| Loses 5% of its packets | Not possible | **1.44, 2.48**, 0.89† | **3.2 to 4.4 s** |
| Syncs in 50 ms; in 200 ms; separate: in 90 ms | 0.94; 0.91 | 0.92†, 1.00, 1.15 | 0.8 to 0.9 s |
| Pauses for 300 ms every second | 0.86 | 1.18, 1.04, 0.92 | 0.2 s |
| Shares one core with three busy threads | **1.81** | 1.20, 0.89†, **3.38** | 0.3 to 0.8 s |
| Is in the worst of [seven sites](../../benchmarks/seven-sites.csv), by injected delays | Not run | 0.97 | 0.1 s, before the load began. A network's first leader **can stay** |

† The p99 before the fault was 1.4 to 2.2 times the usual one, so the ratio is too favourable.

### Faulty leaders

The runs of release 0.1 are from other sittings.

| The leader | Figure, in ms | Goal | One machine | Separate | Release 0.1 |
|---|---|---|---|---|---|
| Loses power | Commit gap | 250 | 215 | **330, 328, 319** | 687 |
| Is cut off | Commit gap | 250 | 207 | **315, 343, 309** | 659 |
| Censors | Replaced after | 1,000 | 813 | | 1,129 |
| Is silent, as is the next | Commit gap | 600 | 317 | | 684 |
| Ignores banks | Replaced after | | 1,036 | | It stays |
| Also throttles the lanes | Replaced after | | 968 | | |

From 2 s after the fault, each busy bank should get 90% of its rate. The lowest share was 96%, except after two power losses: **77%** in one run on separate
machines, for an unknown reason, and **84%** in a further run on one machine with a steal of 9.

### Lost quorum

Times count from the first commit after the outage. The backlog should drain within 1.5 × backlog ÷ spare capacity, which is in brackets.

| Outage | Machines | Longest bank stall ms | Drained in s | Dropped | Ordered twice | View changes |
|---|---|---|---|---|---|---|
| Three replicas pause for 25 s | One | 472 | 2.6 (4.3) | 0 | 0.4% | 0 |
| | Separate | **1,087, 1,022, 1,100** | 3.7, **4.9, 4.9** (4.3) | 0 | 0.7% at most | 0 |
| All lose power for 25 s | One | 757 | 3.5 (4.5) | 0 | 0.1% | 1 |
| | Separate | **1,391, 1,452**, 762 | 4.2, 3.3, 4.2 (4.7) | 0 | 0.2% at most | 1 |
| Three pause for 180 s at 25,000/s, an earlier commit | Separate; times of five of the six machines of banks | **1,051** | 7.3 (10.3) | 0 | Not measured | 0 |
| Goal | | 1,000 | | 0 | 5% | 1 |

After a power loss of all replicas, the banks need 12,600 TLS handshakes. With banks and replicas on one saturated machine, single banks then waited up to 5.5 s, and up to 7.5 s on four shared cores.

### No better leader

The goals are at most one view change, and 90% of the capacity or of the offered rate. The runs on one machine had a steal of up to 4.4.

| Case | Machines | Result | View changes |
|---|---|---|---|
| A follower stops and two sync slowly; the goal is a p99 of six syncs | One, syncs of 300 ms | 5.5 syncs | 0 |
| | Separate, syncs of 147 ms | 4.7 syncs | 0 |
| About four times the capacity | One | 301,000/s, where the capacity was 258,000/s just before | 0 |
| | Separate | 92% of 692,000/s | 0 |
| 700,000/s, which is the capacity | Separate | 99% | 0 |
| Three times what one shared link of 1 Gbit/s carries | One | 91% of 102,000/s | **3** |
| 400,000/s while all links drop to 250 Mbit/s | Separate | 261,000/s; a bank stalls for 3.7 s | **4** |
| Three [floods](#floods) in a row | One | 95% in the worst | 0 |
| A busy process on every core | One | 94% | 1 |

## Peak load through restarts

`month-end` at 70,000 transfers/s for 240 s with 20 ms round trips and 3 GB of history. A follower is
killed, the leader is killed, the next leader is stopped, and each restarts. The message delays alone take
40 ms with a fast commit and 50 ms without one, as in release 0.1.

```sh
heronfield-testkit chaos --shipped-binary --rtt-ms 20 --history-size 3GB --rate 70000 --duration 240 \
    --faults benchmarks/faults/restarts.csv --plot restarts.svg
```

| Machine | p50 ms | p99 ms | p99.9 ms | Small banks' p99 ms | Commit gap ms |
|---|---|---|---|---|---|
| B, steal 0.7 | 56.8 | 67.2 | 83 | 63.7 | 91 |
| B, steal about 2, two runs: **missed** | 59.6, 59.9 | 86.1, 93.5 | 111, 122 | 75.7, 80.3 | 100, 91 |
| C, steal 0.8 | 56.8 | 68.0 | 86 | 65.5 | 111 |
| Goal | 57 | 70 | 150 | no worse | 150 |

Each run saved 16.8 million transfers, left none unanswered and passed the history checker. A restarted
replica was ready within 9.1 s. These runs are of release 0.1, and the plot is of the one on C.

![Rate and latency over time](restarts.svg)

## Latency without faults

`benchmarks/measure PROFILE:70000:SECONDS -- --rtt-ms MS`: on B for 8 to 10 s from an empty history, and on C for 20 s with `--history-size 3GB`. The runs on A are
of much earlier commits. [The journal](latency.md#where-the-time-goes-without-network-delay) breaks the latency down by step.

| Profile | Round trip | Machine | Runs | p50 ms | p99 ms | Goal |
|---|---|---|---|---|---|---|
| `month-end` | none | A | One of 40 s | 2.4 | 5.4 | 3 and 7: met |
| | | B | 3 | 4.5 to 4.8 | 9.4 to 11.3 | Missed |
| | | C, steal 4.2 and 5.7 | 2 | 10.9, 13.3 | 34, 52 | Missed |
| The same with one replica down | none | C, steal 1.7 and 5.7 | 2 | 5.9, 13.1 | 16, 59 | Missed |
| `uniform` | 20 ms | A | Short ones | | 61 to 62 | p99 80: met |
| | | B | 3 | 59.5 to 60.2 | 72.8 to 77.8 | Met |
| | | C, steal 0.4 and 7.4 | 2 | 64, 90 | 149, 155 | Missed |

## Throughput

`benchmarks/measure bulk:RATE:30 PROFILE:RATE:60 down PROFILE:RATE:60 -- --retention 3GB` on machine C, without delay. The
first case fills the retention. The goal is a p99 under 500 ms. Each column is one run of all cases.

| Profile | Offered/s | Replicas up | Without steal: saved/s, p99 ms | With a steal of 1.8 |
|---|---|---|---|---|
| `uniform` | 500,000 | 7 | 499,000, 96 | 499,000, 140 |
| | | 6 | 500,000, 73 | 499,000, 153 |
| `month-end` | 700,000 | 7 | 699,000, 118 | 699,000, 185 |
| | | 6 | 700,000, 89 | 699,000, 290 |
| `bulk` | 1,800,000 | 7 | 1,808,000, 149 | Not run |
| | 2,200,000 | 7 | 2,149,000, 3,478: **missed** | 2,077,000, not all answered: **missed** |
| | | 6 | 2,202,000, 477 | 1,977,000, not all answered: **missed** |

With a steal of 7 to 10 and seven replicas, only `uniform` held; `month-end` saved 640,000/s and `bulk` 1,359,000/s. On B, `bulk` saturates at 2.0 to 2.1
million/s with `--retention 1GB`, and did at 1.4 to 1.7 million with 3 GB in another sitting, in three runs each.

At four times those goals for 10 s, the cluster should still save 90% of them. No run changed the view, and 70,000/s
directly afterwards had a p99 of 9 to 45 ms.

| Profile | Offered/s | Saved/s without steal | With a steal of 1.8 |
|---|---|---|---|
| `uniform` | 2,000,000 | Not run | 1,317,000 |
| `month-end` | 2,800,000 | 720,000 | 570,000: missed |
| `bulk` | 8,800,000 | 2,471,000 | 1,703,000: missed |

Through all these cases with seven replicas and a steal of 7 to 12, memory peaked at 2.03 GB per replica, which is the bound.

## Cost of a bulk transfer

`THREAD_CPU=1 benchmarks/measure bulk:2200000:45 -- --retention 3GB` shows these threads. The figures are for one
follower in one such run on machine A. Other guests of its host can raise them by up to 40%.

| Thread | Execution | Checkpoint | Bank connections | Ordering | History and WAL | All |
|---|---|---|---|---|---|---|
| CPU ns per transfer | 365 | 300 | 195 | 135 | 130 | 1,140 |

Each replica writes about 93 bytes per transfer: 29 to the WAL, 53 to the history and 11 in base images. At
2,200,000/s that is 1.4 GB/s on the shared disk, which takes 1.3 to 1.8 GB/s while the history grows and more once
expired segments are overwritten. The disk and the execution thread both saturate between 2.0 and 2.6 million/s.

## Floods

Three banks, two replicas or one unauthenticated host flood the cluster while the other banks send
`month-end` with 20 ms round trips. The latency is that of the other banks, and the memory is the peak of the
largest replica. Every call was answered.

```sh
BANK_RANGE=1-1797 benchmarks/measure flood:lookups:1798,1799,1800 month-end:70000:10 -- --rtt-ms 20 --retention 1GB
```

Machine A at 70,000/s, in consecutive cases of 10 s on one cluster, so memory accumulates. Its bound is 1.5 GB.

| Flood | Runs | p99 ms | View changes | Memory GB |
|---|---|---|---|---|
| `lookups` | 3 | 104 to 131 (goal: 500) | 0 | 1.01 |
| `unread_replies` | 1 | 279 | 0 | 1.25 |
| `large_requests` | 1 | 172 | 0 | 1.33 |

One 8-core machine, which a flood saturates, with 50 banks and 200,000 accounts at 20,000/s. Each run has a fresh
cluster and lasts 15 s. The bound is 1.11 GB.

| Flood | Runs | p99 ms | View changes | Memory GB |
|---|---|---|---|---|
| None | 3 | 87 to 99 | 0 | 0.28 |
| `lookups` | 3 | 248 to 322 (goal: 500) | 0 | 0.44 |
| `reads` | 3 | 317 to 428 | 0 | 0.42 |
| `unread_replies` | 3 | 437 to 593 | 0 | 0.64 |
| `small_requests` | 3 | 223 to 394 | 0 | 0.39 |
| `large_requests` | 3 | 532 to 611 | 0 | 0.73 |
| `large_requests` for 60 s | 3 | 352 to 440 | 0 | 0.71 |
| `oversized_frames`, `half_open` | 3 each | 89 to 158 | 0 | 0.30 |
| `future_views`, `lane_requests`, `unread_transfers`, with 400 MB of history | 3 each | 73 to 113 | 0 | 0.62 |

## Recovery and memory

`benchmarks/recover STEP:SECONDS -- --rtt-ms 20 --history-size SIZE` under `month-end` at 70,000/s. Three runs each on
machine B, unless stated. The 60 GB come from executed transfers, and the replicas share them through hard links.

| Step | Case | Result | Goal |
|---|---|---|---|
| `catch-up` | 43 million missed transfers, one peer lying | Ready in 14.0 to 15.9 s | 20 s: met |
| | The others' p99 meanwhile | 72, 73 and 83 ms: 1.11, 1.203 and 1.34 times that without a fault | 1.2 times: **missed twice** |
| `load` | 60 GB of state, an earlier commit | p99 62.3 to 63.5 ms, against 61.8 to 63.4 at 3 GB | 1.1 times: met |
| | Once more, with a steal of about 1 | p99 98 ms; no run at 3 GB beside it | |
| `restart` | 60 GB, evicted from the page cache, with that steal; reading them takes 28 s | Ready in 32.5, 36.3 and 43.7 s | 45 s: met |
| `refill` | An empty disk, 5.7 GB, from start to ready | 590 to 630 MB/s | 500 MB/s: met |
| | The same with a steal of 0.7 to 2 | 412, 541 and 587 MB/s | **Missed once** |
| `load`, `restart` | 20 million accounts, once on C | p99 64 ms, and 91 during the restart; ready in 5.9 s; 4.1 GB per replica | 4.9 GB: met |
| | Peak memory per replica at 3 GB | 1.3 to 1.4 GB | 1.8 GB: met |
| | Peak memory per replica at 60 GB | 7.7 to 8.05 GB | 8.2 GB: met |

Over 65 minutes at 70,000/s on separate 4-core machines with `--retention 3GB`, each replica stayed between 1.41 and
1.58 GB once the retention was full. The mean rose by 1 to 3%.

## Separate machines

Seven 8-core AMD EPYC virtual machines at 1 Gbit/s each, in seven sites with round trips of 10 to 70 ms, and one
4-core machine of banks per site. Traffic crosses user-space tunnels (MTU 60,000) that use the machines' cores, and the
hosts are shared. Each machine of banks runs `bench --bank-range FIRST-LAST --start-at TIME --histogram FILE` against
`cluster init --hosts A,B,... --retention 3GB`; quantiles are of the summed histograms.

These runs had no fast commit. Five delays take 58 to 102 ms, depending on the bank's site. The farthest site sends a sixth of `month-end`, so the
floor of the p99 is 102 ms. [The journal](separate-machines.md) has the topology and the figures by site.

| Load | Runs | Saved/s | p50 ms | p99 ms | Goal |
|---|---|---|---|---|---|
| `month-end` at 70,000/s | Four of 40 s | 69,800 | 99 to 108 | 166, 163, 149, 144 | 1.3 times the floor, 132.6: **missed** |
| The same with 1,800 feeds, alternating with the first three | Three of 40 s | 69,800 | 104 to 118 | 172, 252, 152 | |
| `bulk` at 1,000,000/s, equally from all sites | Three of 20 s | 987,000 to 998,000 | 91 to 95 | 133, 123, 123 | 700,000/s: met |
| The same with two thirds from one machine | One | 965,000 | | The other banks: 408 | |

The worst replica's steal was 0.9 to 1.7 of its 8 cores. No run changed the view. In the last row, one machine of banks offers more than its uplink can
broadcast, and its own banks [can stall for seconds](saturated-links.md).

### Growth

`month-end` at 70,000/s in the same sites, three runs of 20 s each, without a bandwidth limit. Each size starts on a new cluster.
Replicas beyond the seventh have 4 cores, and the banks use 13 or 14 machines. Where a row has two runs, a generator missed the
start time of another. Steal reached 2.7 cores on some replicas. Every run saved at least 98% of the offered rate within its 20 s, answered every call and had no view change.

| Replicas | Banks | p50 ms | p99 ms | Leader's cores | Median follower's cores | Leader's uplink, Mbit/s |
|---|---|---|---|---|---|---|
| 4, in the four nearest sites, two runs | 1,800 | 53 to 54 | 94 to 101 | 2.0 to 2.1 | 1.2 | 250 to 260 |
| 13, with the leader in another site | 1,800 | 125 to 127 | 167 to 177 | 1.5 to 1.6 | 0.7 to 0.8 | 550 to 590 |
| 31 | 1,800 | 146 to 188 | 297 to 1,099 | 1.6 to 1.7 | 0.7 | 1,130 to 1,170 |
| 31 at 1 Gbit/s | 1,800 | 192 to 195 | 395 to 598 | 1.5 to 1.6 | 0.7 | 970 to 980 |
| 7 | 18,000 | 100 to 108 | 151 to 168 | 2.0 | 1.1 to 1.2 | 390 to 410 |

With 31 replicas the leader fills an uplink of 1 Gbit/s. In two of their six runs, one machine of banks had a p99 of 2.2 and 9.2 s, for an unknown
reason. A replica needs one open file per bank.

## Other systems

Seven replicas on machine C, otherwise idle, with 128-byte transactions; ranges of three runs of 6 to 10 s.
[The journal](peers.md) has the commits and settings. Both do less than Heronfield:

| | Clients' signatures | TLS | Execution | Synced to disk | Replies | Certified checkpoints |
|---|---|---|---|---|---|---|
| Autobahn | No | No | No | Nothing | No; latency ends at the third commit | No |
| BFT-SMaRt | One per 100 transactions, from 32 clients | Yes | Balances in memory; no history or duplicate check | Decided batches, not votes | 8 bytes per request | No |

| Case | Autobahn | BFT-SMaRt |
|---|---|---|
| 70,000/s: p50, p99 in ms | 8.2 to 8.6, 14.4 to 14.7 | 5.3 to 5.9, 269 to 325 |
| 70,000/s with 20 ms round trips: p50, p99 in ms | 74 to 75, 95 to 96; a reply would add 10 | 78 to 80, 96 to 100 |
| The same after a leader is killed: commit gap in ms | 225, recurring while it is down; timeout 200 ms, one run | 2,660 to 2,940, once; timeout 1 s |
| p50, p99 in ms over the 6 to 8 s after that kill | 150, 317 | 87 to 88, 2,610 to 2,890 |
| Highest rate with a p99 under 500 ms | 1,100,000/s (p99 123 to 188 ms). The next step, 1,500,000/s, saturated at 1,420,000 to 1,460,000/s | 512,000 to 606,000/s in a closed loop (p99 130 to 151 ms) |

With a timeout that short, Autobahn stopped committing before the kill in two further runs. These runs were not in the same sitting
as Heronfield's, and their steal time was not recorded. Heronfield is ahead with network delay and through a
leader's failure. It is not twice as fast as Autobahn in latency or in its highest rate, and without delay its p99 on C is no better.

## Statements, feeds and the gateway

`CLUSTER=DIR benchmarks/recover statements:7` on machine B with 60 GB of history, under `month-end` at 70,000/s, without
delay, and with the page cache evicted before each statement. All seven replicas read from one disk. The goal is 100 ms. A page
is one ordered query, so 20 ms round trips add about 52 ms. Segments that still lack their index take longer.

| Page over HTTP, median and maximum of seven, in ms | Hot account | Cold account |
|---|---|---|
| The first of the whole history | 58, 71 | 56, 72 |
| The first of a random period | 41, 69 | 40, 75 |
| The first of the last 5 s | 21, 27 | 15, 23 |
| A second page | 19, 59 | 40, 66 |

With `bench --feeds`, each of the 1,800 banks keeps a live feed open. The load is 70,000/s with 20 ms round trips, on C from an empty history.
[The journal](live-feeds.md) has further runs. The goal is not met reliably.

| With 1,800 feeds | p50 ms | p99 ms | p99.9 ms | Credit in the receiver's feed: p50, p99 ms |
|---|---|---|---|---|
| 30 s without faults, steal 0.1, while scheduling variants alternated | 56.9 | 67.6 | 83 | |
| Three runs of 5 s without faults, steal 0.1 to 0.9: **missed** | 63 to 66 | 88 to 110 | 102 to 137 | |
| 60 s with the three restarts, steal 1.9: **missed** | 67.0 | 111 | 143 | 76, 130 |
| Goal | 57 | 70 | 150 | 10 ms after the sender's reply |

`benchmarks/gateway CLUSTER` sends 20,000 single transfers/s through one gateway and as many through the SDK,
with 20 ms round trips. The goal is under 2 ms at p99. Ranges are of three runs.

| The gateway's machine | Added at p50 | Added at p99 |
|---|---|---|
| A, with the replicas and both generators | 0.2 ms | 0.14 to 0.25 ms |
| 8 vCPUs of an AMD EPYC, half busy with both generators; replicas elsewhere, data in memory | 0.6 to 0.7 ms | 1.5 to 4.4 ms: missed |
| C, with the replicas and both generators, steal 9 | 1.8 to 6.4 ms | 5 to 37 ms: missed |

## Each feature through each interface

`benchmarks/features --rtt-ms 20`, three runs with four banks and all seven replicas on 8 vCPUs. A commit takes
53 ms, and a command first needs its TLS handshakes. The SDK sends 2,000 operations as one batch; the gateway
gets them as single requests from 200 Python threads. An empty cell is a case that the interface lacks or that was not run.

| Feature | Input | SDK | Command | Gateway |
|---|---|---|---|---|
| Open an account | 1 | 54 to 55 ms | 106 to 128 ms | 55 to 57 ms |
| | 2,000 | 56 to 58 ms | | 1.3 to 1.6 s |
| Create or post a hold | 1 | 54 to 55 ms | 124 to 177 ms | 55 to 57 ms |
| | 2,000 | 59 to 63 ms | | 0.9 to 1.6 s |
| Group of 16 legs | 1 | 54 to 55 ms | 115 to 117 ms | 56 to 57 ms |
| | 2,000 | 105 to 124 ms | | 0.8 to 1.5 s |
| Net position | 1 | 54 to 55 ms | 100 to 122 ms | 55 to 56 ms |
| | 2,000 | 54 to 87 ms | | 0.9 to 1.6 s |
| Statement | No entry | 57 to 59 ms | 101 to 129 ms | 59 to 62 ms |
| | A million entries; as CSV outside the SDK | 3.7 to 4.0 s | 4.4 to 4.8 s | 5.1 to 5.6 s |
| | The same as camt.053 | | 7.9 to 8.7 s | 14.1 to 14.3 s |
| Feed, resumed | 10 records | 107 to 108 ms | | |
| | A million events | 3.4 to 3.7 s | 3.8 to 4.2 s | 6.5 to 7.5 s |
| Receipt | 1 | 54 to 56 ms | 120 to 127 ms; 5 to 9 ms to verify | 56 to 57 ms |
| | 200, limited by the read budget | 0.8 s | | 0.8 to 0.9 s |
| Governance | Propose, approve five times, submit | | 144 to 165 ms | |
| pacs.009 | 1, with a directory look-up | | 160 to 178 ms | 113 to 114 ms |
| | 50,000 | | 0.6 to 0.8 s | 0.7 to 0.8 s |
| Transfers as CSV or a JSON batch | 1 | | 171 to 184 ms | 56 ms |
| | 10,000 | | | 109 to 136 ms |
| | A million | | 4.7 to 5.5 s | |
| | A million duplicates | | 4.2 to 5.1 s | |

The pacs.009 figures exclude the round trip that checks ids without a UETR.
