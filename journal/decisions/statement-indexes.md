# Statement indexes

## Problem

A first page took 47 to 400 ms on 1.3 million records, and the goal is 100 ms on 600 million. Reading the
code showed five causes:

| Cause | Cost |
|---|---|
| Range, sums and page were three ordered queries in a row | 160 ms at a 20 ms round trip, before any work |
| The open segment had no index, and each of the three scanned it | Up to 262,144 records each |
| A balance looked at every later segment, 256 per query | 2,300 look-ups and nine queries at 60 GB |
| A partly covered segment was summed from its records | 22 MB for a busy account |
| A prefilled history had no index, and each replica built its own at 10 MB/s | 100 minutes, and 7 x 12 GB of disk |

## Options

| Design | Bytes per record, uniform traffic | Verdict |
|---|---|---|
| One index per segment, hashed buckets (the old one) | 20, measured | Cost grows with the history |
| Merge posting lists upwards and delete the inputs, as an LSM tree does | About 9, estimated | Files of 600 MB, lists of a million entries for a busy account, and one damaged file costs 256 segments. It also conflicts with moving single segments to the archive |
| Keep the segment indexes, and add levels with an amount per child | About 15, estimated | Fewer look-ups per balance, but a 60 GB test would not fit its disk |
| **Keep the segment indexes, and add levels with a 16-bit mask and one amount** | 13.4, measured | Chosen |

Only the chosen one was built. Sorted ids with differences, instead of hashed buckets with whole ids, pay
for the upper levels and for an amount per run, and let a parent be a streaming merge of its children.

The other changes: `OpenStatement` answers in one ordered query. A collector holds the mentions of the open
segment, and a look-up scans them linearly. Indexing has its own stage, so that a merge never
delays a query. A page ends after a fixed number of disk reads, which is computed from its entries alone so that
replicas agree. Eight threads overlap the reads: 1,024 direct reads took 45 ms on one thread and 18 ms on eight.
The changes were measured only together.

## Result

`benchmarks/statements` on 7 GB (75 million records) under 70,000 transfers/s, without delay and with the
page cache evicted before each statement: first pages took 8 to 21 ms in the median and 23 ms at most,
over hot and cold accounts and four kinds of period. The host's cache below the virtual disk cannot be evicted.

At 60 GB the host no longer cached the data, and the goal was missed. The same method on a 32-vCPU Zen 3 guest, seven
samples per case, for the first page of the whole history (median, maximum; the worse of the hot and cold account):

| Reads per page | Threads | ms | Entries |
|---|---|---|---|
| 768 | 8 | 121, 125 | 290 |
| 768 | 32 | 140, 191 | 290 |
| 256 | 32 | 68, 81 | 100 |
| **256** | **8** | 58, 72 | 100 |

I expected more threads to help. They hurt: seven replicas read from one device, which seems to be at its limit of
operations. So pages of a sparse account are now a third as long, at about the same cost per entry, and a step looks less far ahead.

## What is left

Indexing pauses above 32 MB/s of history, because execution needs the cores at such rates, and a refilled
replica starts with no index. Until the backlog is gone, queries build what they need. The indexes could be
fetched from peers, but they are not covered by the state root, so they would have to be checked by rebuilding.

The new stage's timer has nanosecond deadlines, which exposed a defect of the simulator: its liveness check
compared a start time with invocation times truncated to microseconds, and reported a stall.
