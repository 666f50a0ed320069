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

## The question for separate machines

Do 100 million accounts carry `national` at 200,000/s through restarts with a p99 of 100 ms, while every replica writes a 6.4 GB image to the disk of its WAL, and does a restarted replica catch up over 1 Gbit/s?
Seven replicas need 125 GB of memory and 150 GB of disk, so one machine cannot answer it. The smallest network that can has eight 8-core machines: one per replica, and one for the load, which takes 4.3 cores.

The first run did not answer it: one machine's virtual network carried only half of the load's packets. By its counters, 1,800 banks need nine machines for the load, so the second run has 16.

## Separate machines

**First run, 8 machines.** The load's machine dropped 1.5 million packets, and 96,000 of 219,000 transfers/s were saved. The check of 33 million calls found only banks that had waited over 5 s. Restarts took 18 to 46 s.
It showed that copying the rows for the mirror took 2 to 3.3 s after every load, in page faults, and a restart under load has two loads. That memory is now filled while the image is read, and kept across a catch-up. The step took 0.3 to 0.4 s in the second run, on other machines.

**Second run, 16 machines, one run.** Each bank had its traffic's share of the accounts. The machines lacked AVX-512, and their virtual network took over one of each replica's 8 cores.

| | Result | Goal |
|---|---|---|
| Answers | All 39,449,122 transfers saved, and every balance that was read is right | |
| p50; p99 in the first 18 s, in the first 120 s, and in all | 75, 80, 90 ms; 125, 185, 4,815 ms, in steps of 5 | p99 100 ms: missed |
| Killed 2 s before the image was due | Verified in 18 s, ready in 28 s | 15 s: missed |
| Killed or stopped during the write | Verified in 20 to 23 s, ready in 50, 43, 58 and 72 s | 15 s: missed |
| Reading 11.5 GB of those files | 5.6 to 5.9 s, on idle machines | |
| An empty replica without load | 135 s for 14.1 GB, 84% of the link | |

Each load machine checked its own banks' history. That reports the other banks' writes as unexplained, but the saved transfers add up to exactly the range of sequences. Real-time order between machines is not checked.
The only other finding is a commit gap of 5.1 s: the two replicas were lost while the stopped leader, restarted 38 s before, was still catching up.

A restart has three parts: the load, a transfer of what was missed meanwhile (5 to 11 s), and executing the blocks that queued during that (4 to 39 s).
The last is slow because execution is 60 to 100% busy once banks look up old ids, against 30 to 50% before. Blocks have since begun to read ahead, which was not measured here.

**The schedule.** The first kill and the image were both at 10 s, so the kill fell on either side by chance. They are now at 3 and 5 s, which makes it the kill just before an image, and the run has 180 s, so that the write of 160 s ends in it.
That moved the next leader's stop from 80 to 85 s and the loss of two replicas from 115 to 125 s, which leaves 5 s more after each of the last two restarts. The targets now count from the first leader, which was not replica 0.

**Delta images stay unbuilt.** In a profile of a restart, the image took 5 s or more, and verifying and replaying 59 million records 6 s, of which a delta saves only the replay. The larger parts come after the load.
These runs had an image per 40 million records. The default of 400 million did not fit on the disks.

## 25 million accounts on one machine

The comparison with the release's data path gave no ratio. The host was contended in four of six runs, and three ran into their time limit. Seven replicas took `national` at 200,000/s for 38 s, which include a burst, with the same faults.
Two runs of this version had a p99 of 582 and 412 ms with every call answered; the one of the release left 115,548 calls unanswered, and its slowest second averaged 370 ms. The generator was 24 to 152 ms late at its p99, so the machine was saturated in the burst.
A run that kills a replica at the worst moment also ran into its time limit, before that replica was ready; the cause is unknown.

## An operator's steps

One run each with 25 million accounts, four replicas and files in memory, on a busy host.

| Step | Time | Memory |
|---|---|---|
| `genesis create`, `replica init`, `bank init` | 18 to 20 s each | 3.2 GB |
| Opening a million accounts through the gateway, after raising the quota | 14 s | |
| `backup create`, `backup restore` | 3.1 s, 1.3 s | 33 MB |
| `audit` from the image, and from genesis | 5 s, 27 s | 2.7 GB, 5 GB |
| An empty replica | 5 s | |

`bank init` wrote the whole opening state only to compare its root, and no longer does. `account list` had printed nothing for 13 million accounts after 30 s. It read one page per commit and built its table in memory;
it now reads four pages at a time and prints row by row. That was not timed again, and the bank's budget for queries limits it to 100,000 accounts a second.

## Restarts under load with 25 million accounts

`national restart before` is no liveness bug. With 40 s of load on a quiet machine it ended: reading took 6.6 s, and the replica was ready after 32.7 s, of which 12 were the load, 5 a transfer and 16 the queued blocks. The load's own p99 was 6.4 s.
Its default of 180 s, the prefill and the opening reads together exceed five minutes, which probably explains the earlier timeout.

Two further runs had an image per 20 million records, and a replica that was down for 10 s with its page cache intact:

| History writes | Verified | Ready | Blocks per second meanwhile |
|---|---|---|---|
| Past the page cache | Not within 32 s | | 70 to 310 |
| [Through it](old-reads.md#the-cause-of-the-tail), and no read-ahead by the kernel | 5 s | 8 s | 350 |

In the first, 6 to 17 cores were idle and the whole network slowed down, which points to the one disk that seven replicas, their old reads and their images share. One run each cannot exclude a slow host.

Executing the queued blocks is bound by one thread: in a run whose backlog consisted of reads of accounts, it was on a core 100% of the time, and the checkpoint and history stages under 7%.
A backlog of B seconds takes B × u / (1 - u) at a utilization u of execution, so the 60 to 100% of the separate machines explain their 4 to 39 s. Two remedies are unbuilt:
another transfer while each halves the lag, since a record replays in 47 ns and executes in about 2 µs; and skipping the reads that a replica does not answer.

## The projection, corrected

The first projection counted one image interval of records, as a prefill has. A running network stores two, because the older image must stay usable, and a start verifies both. A week of ids adds 27 GB of filters.
So 250 million accounts take 16 s for the accounts, 94 s for 2 billion records and 12 s for the filters: 122 s, where reading alone takes 93 s and the goal allows 119 s. The disk dominates.
Their memory is 0.8 GB, 40 GB of accounts, 7 GB for 700 million retained records, 1 GB of page hashes and 29 GB of ids. Verifying the older interval after the replica is ready would save about 47 s.
