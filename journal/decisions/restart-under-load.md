# A restart under national load

## Problem

With 25 million accounts at 200,000 transfers/s, release 0.4 had once needed 36 s until a restarted replica was ready, with a p99 of 3.3 s for every bank.
The targets are 15 s and 150 ms, also at half the CPU. And execution, on one thread, needs B × u / (1 - u) for a backlog of B seconds at a utilization u, so it gains nothing on busy peers.

## Where the time goes

`DURATION=40 benchmarks/national restart before`, seven replicas on a quiet guest with 32 EPYC vCPUs, alternating, **one run per column**. The replica is down for 6 s and has 10.6 GB to verify.
The load averages 230,000/s, because it includes a burst, and takes 21 of the cores. Cores are those used, plus those waited for in the run queue.

| Phase | 0.4, s | It waits for | Now, s | It waits for | Limit, s |
|---|---|---|---|---|---|
| Read and verify the image, 1.7 GB | 3.1 | Pool: 2.6 + 2.9 cores; 545 MB/s | 2.5 | Pool: 1.8 + 1.7; 675 MB/s | 0.6 |
| Read, verify, index and replay 99 million records, 9 GB | 9.4 | Pool: 5.8 + 2.5; 955 MB/s | 7.5 | Pool: 6.7 + 2.6; 1,200 MB/s | 3.0 |
| Copy the mirror, and find the next block gone | 0.1 | Pool | 0.1 | Pool | |
| Transfer what was missed | 2.1 | 371 MB; pool: 1.6 + 5.1 | 1.4 | 323 MB at a limit of 350 MB/s | 0.9 |
| Further transfers | | | 0.4 + 0.3 | Round trips and syncs | |
| Execute the queued blocks | 3.5 | Execution: 0.74 + 0.19; its readers 0.9 + 1.7 | 0.6 | Execution: 0.51 + 0.13; readers 1.3 + 3.0 | |
| **Ready** | **18.2** | | **12.7** | | **4.5** |
| The banks' p50 and p99, ms | 71, 328 | | 70, 358 | | 43 |

The limit is reading the files from the idle disk with two reads in flight (3.5 to 3.7 s), plus the transfer at its configured rate.
By CPU, the load takes 55 core-seconds, which is 5 s on the 11 vCPUs that the network leaves.

| Other runs there | Ready, s | p50, p99, ms |
|---|---|---|
| No restart (`never`), now | | 57, 239 |
| 0.4 with its own script | 15.7 | 58, 201 |
| `HALF_SPEED=1`, 0.4: load 21.9, transfer 11.6, blocks 10.6 | 44.0, after the load had ended | 68, 247 |
| `HALF_SPEED=1`, now: load 19.0, transfers 10.6, 3.7 and 1.1, blocks 4.3 | 38.8, about when the load ended | 70, 188 |

The first run of 0.4 had the most stolen time, and its own script's run shows that 18.2 s is not typical to better than 15%. So the gain in all is between 3 and 5.5 s.

## The 3.3 s

**The eviction and the shared disk alone do not cause them; a machine without idle cores reproduces them.** Release 0.4 with its old script had 201 ms on the quiet guest.
On a guest that compilers shared, the new script gave 378 ms with 1 to 8% idle, and 3,580 ms with no idle time and 250 runnable threads. Those two runs had different builds.
In the second, the restarting replica's bank threads took 1 to 1.9 cores instead of 0.2, probably for late requests that banks send to all replicas.

The script was wrong all the same. It timed the reading of 10.6 GB on the shared disk during the load, which also set the downtime, and it evicted files that the peers share through hard links.
It now reads after the load, has a fixed downtime, and evicts only the replica's own files.

## Changes

| Change | Gain |
|---|---|
| A load reads on the recovery thread, not on the pool. The pool has a low priority, so each read of 1 MiB had waited for a core | The load: 12.5 to 10.0 s, and 21.8 to 18.8 s at half speed. Nothing else in these phases was changed, but other commits lie between the two builds |
| A transfer continues to the newest checkpoint while that halves the lag and takes under 2 µs per record | After the first transfer: 3.5 to 1.3 s. On the shared guest, 4.5 to 1.4 s |
| Ordering skips a backlog on which execution hardly gains, also on a ready replica | It did not occur in the runs above; see the other cases. Its gain was not timed alone |

Each target is verified against its certificate and stored before the next is chosen. A replica that has signed the stable checkpoint skips nothing, for the reason that it evicts nothing.
The backlog is measured up to the stable checkpoint, which must advance, so an overload of all replicas makes none of them leave.

| Option | Verdict |
|---|---|
| Only ordering repeats transfers | Not built alone. By estimate a round costs 2 s, for measuring, draining 32 MB of blocks and copying the mirror; it would gain only above u = 0.7 |
| Continue whenever the lag halves | On a slow link, transfers of 40, 16 and 6 s would replace blocks that are in memory and execute in 2 s. Hence the 2 µs |
| Take the missed records from the newest poll answer | **Failed** in the test with a limited link: the answer had waited behind the records, and showed 90 ms of 1,070. The count is now extrapolated |
| Take the next target from the next answers | **Failed** there too: they belonged to old polls, and the replica ended 88 blocks behind. The target must now be recent, for up to 250 ms |
| Skip the reads that a replica does not answer | Not built. Look-ups are charged to budgets in the state, so only reads of accounts could be skipped, and a transfer skips them all |
| Fetch the missed records during the load | Not built. It would save 1.4 s, and a load from an intact disk would depend on peers |

## Other cases

One run each with a million accounts, 200 banks and four replicas, on the shared guest. Every call was answered and every balance was right. Only the first run had priority over
the compilers. The others were starved of CPU, with a p99 of 0.6 to 12 s, so they show only that the replica converges.

| Case | Transfers/s | Ready, s | Course |
|---|---|---|---|
| `HALF_SPEED`, down for 8 s | 200,000 | 6.5 | Transfers of 1.8, 0.6 and 0.4 s, and 0.5 s of blocks. The p99 was 69 ms |
| `HALF_SPEED`, down for 12 s | 100,000 | 26 | One backlog skipped |
| `paused` | 100,000 | 8 | The ready replica skipped its backlog |
| `empty` | 100,000 | 23 | One backlog skipped |
| `during` | 100,000 | 10 | One transfer |
| Two of seven at once | 70,000 | 15 | One transfer. Only the last replica was timed |

The paused replica reported `ready` for 0.6 s before `not_executing`, because that takes 2 s of commits. The script ends at the first `ready`, so the 8 s come from the log.
100 million accounts were not run.

## What stands in the way

- **The p99 of 150 ms is missed, and would be without the restart:** the control has 239 ms. Late in every run, up to 9 to 26% of the vCPUs' time was spent waiting for the one disk that seven WALs, histories and images share. Whether that or the burst sets the p99 was not measured.
- **Half speed misses 15 s.** `HALF_SPEED` stops the whole process half of the time, its one read in flight included, and the load alone then takes 19 s.
  Its first transfer ran at 53 MB/s with under half a core of work. It fell into the period of disk waits, and with four replicas it ran at 130 MB/s. That points to the shared disk, but does not prove it.
- **The load costs 500 ns of CPU per record.** In a profile on a Xeon, decoding for the replay took 41% of that, the id index 22%, hashing 17% and the additions 9%. No single instruction has more than 8% of the decoding.
- A skip first executes the blocks that are already in flight, up to 32 MB. That took 1.6 to 3.3 s on the starved replicas.
- A replica whose execution is slower than the load stays within seconds of its peers, but cannot stay ready.
