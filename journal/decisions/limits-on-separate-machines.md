# The limits on separate machines

## Questions

Runs on one 32-core machine left two questions that only separate machines can answer.

1. At 700,000 transfers/s [one machine runs out of cores](saturation.md): execution waits in the run queue for 36% of its time. With 8 cores per replica, where is the limit,
   and which thread or wait sets it? Do one hot account, 8 KB of details, or the loss of the leader at the peak break anything?
2. Under 200,000/s with 25 million accounts, [a restarted replica](restart-under-load.md) is ready in 12.7 s, but in 39 s at half speed, and the banks' p99 is 240 ms without a restart.
   The shared disk is suspected. With a disk of its own, how long does each phase take, also with half of the peers' cores, and does the replica then gain on them?

The smallest network for that has seven replicas of 8 cores, and nine machines for the load, because one machine's virtual network carries at most 300 small banks.

## Method

The build is e2564eed, optimized but **without LTO**, so a release may be faster. The machines are EPYC guests with a disk each, and 20 ms round trips are injected. Two load machines have 8 cores, and seven have 4.
Their virtual network has packets of up to 60 kB, and takes 0.3 to 0.8 of a replica's cores. Every run starts new replicas from the same state, and samples their threads and metrics every 0.4 s.
A scratch script ran `bench` and the restarts, so that every run could have its own schedule. Most runs had the log of `benchmarks/phases` on.

**Other tenants took up to 5 of a machine's 8 cores, and that changed by the minute.** So every table has the steal in cores and the dropped packets of all machines, and no p99 is judged.
Each row is one run, and every run is listed. Nothing was compared with release 0.4.

**No run lost a transfer or crashed, and every balance that was compared was right.** Each load process compares its own banks' balances; no history was checked.

## The highest rate

2 million accounts and 10 s of load, unless a row says otherwise. Set A is the first machines. In B and C, three and two contended ones were replaced. In D, two replicas exchanged machines with the load.
*Execution* is the busy share of the leader's stage, waits for a core included. *Refused* calls found the SDK's queue full. Rates and refusals are in thousands, and times in ms.

| Set | Load | Offered/s | Saved/s | p50; p99 | Longest gap | Refused | Execution | Steal: replicas; load | Drops |
|---|---|---|---|---|---|---|---|---|---|
| A | `month-end` | 70 | 69 | 129; 758 | 282 | 0 | | 0 to 5.0; 2.1 | 0 |
| A | | 350 | 281 | 879; 6,353 | 762 | 0 | | 0 to 4.8; 3.5 | 5,925 |
| A | | 700 | 378 | 1,744; 11,387 | 976 | 41 | 93% | 0 to 5.0; 3.4 | 6,443 |
| B | | 350 | 346 | 118; 268 | 76 | 0 | 87% | 0 to 3.3; 1.3 | 0 |
| B | | 700 | 426 | 1,499; 10,699 | 610 | 0 | 86% | 0.1 to 3.8; 2.1 | 2,074 |
| C | Without 300 banks, which missed the start | 489 | 431 | 465; 4,592 | 559 | 0 | 81% | 0.3 to 5.1; 1.8 | 0 |
| C | `month-end` | 700 | 368 | 4,198; ∞ | 659 | 157 | 62% | 0.1 to 4.4; 1.9 | 4,047 |
| C | | 1,000 | 484 | 4,155; ∞ | 541 | 992 | 85% | 0.3 to 3.0; 1.8 | 2,547 |
| D | | 500 | 459 | 463; 2,198 | 161 | 0 | 93% | 0.1 to 1.7; 5.6 | 0 |
| D | With a profile of 3 s | 700 | 490 | 1,359; 7,086 | 428 | 0 | 97% | 0.2 to 1.6; 5.7 | 0 |
| D | `month-end` | 1,000 | **510** | 3,437; ∞ | 759 | 614 | 98% | 0.1 to 2.8; 5.6 | 48 |
| C | One hot account | 700 | 691 | 118; 435 | 128 | 0 | 75% | 0 to 2.3; 2.0 | 0 |
| D | | 1,200 | **980** | 377; 6,083 | 331 | 0 | 100% | 0.2 to 1.4; 1.7 | 0 |
| C | `month-end` for 15 s; the former leader is killed | 700 | 415 | 3,009; ∞ | **4,291** | 876 | 75% | 0.1 to 3.4; 1.5 | 10,708 |
| D | The leader is killed | 700 | 470 | 783; ∞ | 517 | 707 | | 0.4 to 1.2; 2.3 | 0 |
| D | For 30 s; the leader loses power | 600 | 490 | 784; ∞ | 392 | 587 | | 0.1 to 2.0; 5.6 | 189 |

**The limit is the execution thread, at about 500,000 transfers/s of `month-end`.** That is below the 700,000 of one quiet machine. In set D the leader committed 560,000 to 650,000 operations a second, reads included,
and left 2 to 2.7 cores idle. Its execution was on a core for 70 to 75% of the time and in the run queue for 18 to 20%. Ordering was on a core for 45 to 50%, each bank thread for up to 44%, and the disk was busy for 14 to 20%.
An operation took 1.5 to 1.7 µs there. The best follower of any run took 1.1, which would allow about 780,000 transfers/s.

| The leader's execution thread at 700,000/s | Samples |
|---|---|
| Probing the id index and the accounts, and prefetching: mostly cache misses | 33% |
| Decoding operations | 16% |
| Running them (`run_request`) | 12% |
| The kernel; libc | 8%; 6% |

On contended machines, two waits come before that limit. The run that saved 368,000/s shows both, with a leader whose execution was 62% busy:

- **Credit, at first.** For 5 s, the three starved replicas estimated their links at 13 to 40 MB/s, and the others at 29 to 83. A session needs five grants. I attribute the estimates to steal, which delays input as a full link does.
- **The stable checkpoint, from 8 s on.** It needs five replicas' execution, and the leader stops 64 MiB ahead of it. So the fifth-fastest execution sets a sustained rate, and a request waited 0.5 s in the pool.

**Overload falls on the largest banks.** At 1,000,000/s in set D, the two largest saved 22% of their offer and the 300 smallest 95%. In two runs with a fault, 1,703 and 844 calls that had been sent also ended without an outcome, probably at their timeout of 20 s. The closing resend settled all transfers.

**One hot account is the cheaper case.** The largest bank debited it and all others credited it, without references or reads, and an operation took 0.7 to 1.3 µs. Its balance was exact after 7 and 12 million transfers.

**Losing the leader at the peak costs little.** The next view began 50 ms after the kill, and about 200 ms after the power loss. Restarted 3 s later, the replica was ready in 7.9 and 5.7 s, still under overload.

**The worst case was three slow replicas at once.** In set C the followers had already replaced the contended leader when it was killed. A second replica then gave up its backlog for a transfer, and the stable checkpoint depended on a third with 2.1 cores of steal.
For 5 s the network committed about 160,000 operations a second, and the two largest banks saved nothing for 4.3 s; the promise is 5 s. The killed replica needed six transfers and 18.6 s, until the load had ended.

## Payments with 8 KB of details

`heronfield-testkit payments` with 8,099 bytes, 32 banks and an offer timeout of 5 s. It runs on one machine, which sends each large request to seven replicas and reads all details back.

| Offers/s, for 10 s | p50; p99, ms | Expired, of which 5% are intended | The load's peak uplink, Gbit/s | Steal: replicas; load | The load's drops |
|---|---|---|---|---|---|
| 3,000 | 108; 209 | 5% | 1.4 | 0.4 to 2.5; 1.1 | 0 |
| 10,000 | 2,299; 13,286 | 35% | 3.3 | 0.2 to 3.5; 1.7 | 3,252 |
| 20,000; the leader is killed just as the load begins | 6,952; 23,081 | 68% | 4.3 | 0 to 2.0; 0.5 | 17,910 |
| 10,000 for 12 s; the leader is killed halfway | 7,317; 30,680 | 61% | 2.8 | 0.1 to 1.9; 3.2 | 0 |

Every payment was readable and had one end. **These runs did not find the replicas' limit:** they used under 2 cores, and the one load machine's network is the probable bottleneck.

## A restart with its own disk

`national` at 200,000/s, which averages 210,000 to 231,000 with its burst from 20 to 30 s. A follower is killed at 2 s, its files leave the page cache, and it starts at 8 s.
With 25 million accounts it verifies an image and 99 million records, 10.5 GB, as on one machine. With 100 million, it is an image of 6.4 GB and 39 million records. *4 cores* is an affinity mask; the virtual network may use the others.

| Accounts, cores | Image, s | Records | Transfers | Queued blocks | **Ready** | Reading alone | p50; p99, ms | Steal: this replica; the worst; load | Drops |
|---|---|---|---|---|---|---|---|---|---|
| One machine, for comparison | 2.5 | 7.5 | 2.2 | 0.6 | 12.7 | 3.6 | 70; 358 | | |
| 25 million, 8 | 2.1 | 14.0 | 3.4 | 4.9 | **24.4** | 5.0 | 150; 1,527 | 0.4; 4.6; 2.7 | 1,568 |
| 25 million, 8 | 3.1 | 13.8 | 5.1 | 3.4 | **25.4** | 4.8 | 105; 371 | 1.9; 3.0; 2.1 | 0 |
| 25 million, 4 | 2.9 | 19.6 | 4.0 | 0.4 | **26.9** | 6.4 | 152; 681 | 0.4; 4.3; 4.8 | 0 |
| 25 million, 4 | 2.9 | 23.4 | 6.1 | 0.2 | **32.6** | 5.5 | 100; 325 | 1.4; 2.7; 3.7 | 0 |
| 100 million, 8 | 10.6 | 7.5 | 4.6 | 0.3 | **23.0** | 4.5 | 98; 225 | 0.4; 1.8; 2.9 | 0 |
| 25 million, no restart | | | | | | | 94; 198 | –; 2.8; 3.5 | 0 |
| At 121,000/s: 25 million, 8 | 2.3 | 13.4 | 2.4 | 2.2 | 20.3 | 4.9 | 159; 438 | 1.3; 3.1; 5.8 | 0 |
| At 117,000/s: 100 million, 8 | 8.5 | 6.1 | 2.0 | 0.5 | 17.1 | 6.3 | 73; 228 | 0.8; 1.8; 1.3 | 0 |
| At 126,000/s: 25 million, no restart | | | | | | | 153; 419 | –; 3.7; 5.3 | 0 |

The last three rows lack the largest bank, because I set the start before its opening reads had ended. I aborted one more run with that mistake before its load began.

- **The target of 15 s is missed, and the cause is the CPU.** With 25 million accounts, the records took 61 to 69 core-seconds in the pool, on 4.4 to 4.9 cores of 8 or 2.8 to 3.1 of 4, while the disk was busy for 16 to 26% of the time.
  The 12.7 s of one machine had 6.7 cores for that. Even with all 8 cores, the records would take 8 s.
- **With half of the cores, the replica gains on its peers.** Its first transfer ran at 175 to 200 MB/s, against 53 on the shared disk, and each further one was at most a sixth as long as the first.
  It was ready during the load and then kept up, except for 0.7 s of `not_voting` in one run. Its blocks were quicker than with 8 cores, probably because those runs reached that phase at the end of the burst.
- **A disk of its own does not remove the slow calls of the burst.** Without a restart, a WAL sync took 0.6 ms, and 8 at the p99, yet 93% of the slowest calls fell into three seconds of the burst.
  An operation of `national` takes 1.8 to 3.0 µs, so execution ends at 330,000 to 560,000 a second, and the burst averages 300,000. With this steal, that does not settle what sets the 240 ms on one machine.
- **100 million accounts restart no slower,** because that state has fewer records; the default interval of 400 million does not fit on these disks. A replica's memory peaked at 17.4 GB.
- A replica with 4.3 cores of steal, which was never restarted, gave up its backlog five times in 51 s. It stayed within seconds of its peers, and was not ready for two thirds of that time.

## What stands in the way

| Limit | Measurement | Not built |
|---|---|---|
| The rate | One thread executes, while 2 to 3 cores idle | Decoding on another thread could take 16% off it. Probing for the next block there could take up to 33%, but depends on the block before |
| A restart | 0.6 to 0.7 µs of CPU per record, on 5 of 8 cores | A cheaper replay, or fewer records per image: 39 million took 6 s |
