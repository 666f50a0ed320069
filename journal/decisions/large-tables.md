# Tables of 100 million accounts

## Problem

A base image follows every four records per account, and a start replayed them on one thread: 400 million records at 100 million accounts.
Tests missed it, because a prefill ended with a fresh image. `cluster init --records-until-image` now ends just before one.

Cutting an image shared the mirror's 64 kB pages copy-on-write. The ledger benchmark (`--account-count 100000000 --uniform --snapshot`, a busy host, one run) showed what that costs:

| Mirror thread, over 2 million transfers | Time in all | Slowest block of 4,096 |
|---|---|---|
| Page copies | 5.1 s | 848 ms |
| Undo log | 0.72 s | 7.5 ms |
| No snapshot | 0.41 s | 9.1 ms |

Uniform traffic copies every page within about 200,000 transfers, on all replicas at the same checkpoint, and execution may be only 1.3 s ahead at 200,000/s. The copy also takes 6.4 GB.

## Images

| Option | Verdict |
|---|---|
| The checkpoint stage copies each chunk on request | A load cuts images too, on tables that have no stage yet |
| One lock around the mirror | The same, and hashing would hold it for milliseconds |
| Copy-on-write by leaf | 256 bytes per write instead of 12 |
| **One mapping per table, and an undo log per chunk** | Chosen. The owner logs a word before it writes it, and the writer reads only words that are not logged, so there is no data race |

A chunk whose log reaches a quarter to a half of its size is copied, so the log cannot fail and never exceeds one copy. The limit differs by chunk, or uniform traffic would bring the stall back.
By calculation the log peaks at 0.3 GB for 100 million accounts at 200,000/s and the default 40 MB/s.

A catch-up used to drop the image that was being written. With 128 MB nobody noticed. With 6.4 GB, neither image would be on disk for the 160 s of the next write, and no checkpoint stored. The writer is now suspended and continued.

## Replay

| Option | Verdict |
|---|---|
| A local delta image every 2^24 records | Not built. A start verifies and indexes the whole stored history anyway, so a delta saves no read, only the time to apply. It adds 0.8 GB of writes every 84 s and a file format, and helps neither a refill nor a catch-up |
| Atomic additions from all threads | Not built. The hottest account of `national` gets 9% of the additions |
| **Decode in parallel, then add by range of rows** | Chosen. Other records are applied in order, by the same code as before |

Balances take other intermediate values than in execution, so the additions wrap, and the root decides. `audit` keeps the serial path with its checks.
Deltas would still be better for a history of mostly holds or offers, whose replay stays serial. Replaying 5 million new accounts took 3.4 s in a debug build; holds were not measured.

## Results

`benchmarks/national load`: one replica alone, an empty page cache, until it has its mirror. 32 EPYC vCPUs, of which a load uses 12. Three alternating runs, before the id index was added. The changes were measured only together.

| Accounts, records to replay | Files, GB | Reading alone, s | Before, s | After, s | Peak memory before, after, GB |
|---|---|---|---|---|---|
| 2 million, 16.8 million | 1.6 | 0.6 to 0.8 | 3.3, 3.4, 3.2 | 1.0, 1.1, 1.1 | 1.17, 1.32 |
| 25 million, 100 million | 10.7 | 4.1 to 4.6 | 20.9, 22.4, 21.3 | 6.5, 6.7, 6.1 | 6.06, 5.81 |
| 100 million, 100 million | 15.5 | 5.3 to 7.7 | 34.5, 37.1, 37.1 | 12.4, 11.3, 10.1 | 19.45, 17.86 |
| The same on 8 cores | | | | 13.2, 14.3, 12.9 | 17.8 |

The last two sizes differ only in their accounts, which gives 178.5 bytes per account before and 160.6 after: two copies of 64, the tree's 11, the index's 16 and the banks' lists' 4. The allocator had fitted seven pages into the space of eight.
The lists of a parallel replay add 0.15 GB to the peak of a small state. The pool now has up to 8 threads on any machine; it had 3 on 8 cores.

At 100 million accounts on a busy host, one run each: building the opening tables fell from 41 to 11 s, with a prefetch and the mapping. `cluster init` took 61 s and 14.8 GB, a backup 12 s and 70 MB, and an audit 22 s and 9.7 GB.
One bank opened 5 million accounts on four replicas in 24 s, in batches of 10,000 that took 44 ms in the median and 219 ms at most, in a debug build.

## Projection

The three sizes give 64 ns per account and 47 ns per record, where reading takes 27 and 37. Before, they gave 208 and 163 ns. These figures are calculated, for a kill just before an image is due:

| Accounts | Records | Memory of the tables | Reading alone | Start | Before | Goal: 3 s + 1.25 × reading |
|---|---|---|---|---|---|---|
| 100 million | 400 million | 16 GB | 17 s | 25 s | 86 s | 25 s |
| 250 million | 1 billion | 40 GB | 43 s | 63 s | 215 s | 57 s |

So the records keep up with the disk, and the accounts do not: the look-ups, the first root and the mirror are built while the disk is idle. The sums and lists of the banks were still filled on one thread in these runs, and now are not.
Retained records and the id index need their memory on top.

## Not measured

`benchmarks/national faults`, `restart` and the modes for separate machines have run only at small sizes and rates. The largest was the refill of one of four replicas with 25 million accounts under 10,000 transfers/s, which took 5.1 s.
No network of 100 million accounts has committed a transfer yet. The open question for separate machines is the p99 at 200,000/s while every replica writes an image to the disk of its WAL.

## The question for separate machines

Do 100 million accounts carry `national` at 200,000/s through restarts with a p99 of 100 ms, while every replica writes a 6.4 GB image to the disk of its WAL, and does a restarted replica catch up over 1 Gbit/s?
Seven replicas need 125 GB of memory and 150 GB of disk, so one machine cannot answer it. The smallest network that can has eight 8-core machines: one per replica, and one for the load, which takes 4.3 cores.

The first run did not answer it: one machine's virtual network carried only half of the load's packets. By its counters, 1,800 banks need nine machines for the load, so the second run has 16.
