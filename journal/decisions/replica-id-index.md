# Seven days of ids in the replicas

## Problem

The replicas forgot an id with its record, after about seven hours. A client without an index of its own then paid it again under a later date.
That index would take 1.3 TB per gateway at the largest bank of a national scheme. Seven days at 25,000 transfers/s are 15 billion ids, and the in-memory table takes 10 bytes for each and ends at 2.1 billion.

The index must be certified, because a lying peer or a damaged page could otherwise hide an id, and must take at most 2 bytes of memory per id.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
|---|---|
| 2,048 hash partitions, of which each sealed segment rewrites one | One filter probe and 1% reads, but about 450 written bytes per transfer: 90 MB/s at 200,000/s. An empty replica on 1 Gbit/s would chase the rewrites. It needs sidecars for the unmerged ids, and chosen ids can enlarge one partition |
| Immutable runs of one size | 113 runs of 134 million ids. With Bloom filters of 14 bits, a fifth of the new ids would read a page |
| Tiered runs, each merged in the background by a deadline | A restart just before the deadline repeats a merge of a billion ids while execution waits, and the merge needs its memory and disk twice |
| Indexing a segment when it is sealed | It would duplicate the table of the retained ids, and need a build of 60 GB at the upgrade |
| A ribbon filter | An eighth of the reads, for about three times the CPU time per probe, and its construction would be a protocol rule |
| **Tiered runs whose merges advance by one partition per expired segment** | |

The partial merge is part of the certified manifest. So a step is bounded, a crash loses at most a few steps, and nothing has a deadline: execution makes a step itself if the thread that runs ahead has not.
Partitions are cut by count, so there is no partition whose ids a bank could choose.

## Measurements

`examples/id_index.rs` of `state-files`, on a busy 32-core machine, with the files in memory. So no figure includes a disk's latency.
511 million ids take 9.2 GB. A span of 64 segments gave them about 33 runs, a few more than 15 billion ids have with the default span.

| | 92 million ids, about 8 runs | 511 million ids, about 33 runs |
|---|---|---|
| Memory per id, in the structures | 1.952 bytes | 1.952 bytes |
| Resident in a restarted process | 2.23 bytes | 2.11 to 2.18 bytes; 1.97 without huge pages |
| Hashing and filtering a new id | 137 ns | 716 to 1,159 ns |
| New ids that read a page | 1.5% | 6.6% |
| Those reads, per block of 1,000 ids | 0.15 ms | 0.64 to 0.79 ms; 0.40 to 0.50 ms once a search prefetched its filters |
| Steps, per id | 292 ns, 78 written bytes | 235 to 323 ns, 66 written bytes |

With huge pages the resident memory grows by 2.08 bytes per id, which misses the target by 4%. The guess that the filter's alignment made the allocator pad it was wrong: without it nothing changed.
Filters of 13 bits would meet the target, at half as many reads again. The 10 bytes for each retained id come on top.

A week's index costs the execution thread about as much per transfer as executing it does. That is 6% of a core at 70,000/s, but it will lower the highest bulk rate. Spreading the probes of a large block over threads is the next step.
No cluster was measured with a large index. `cluster init --history-size 40GB --retention 1GB` generates one.

## What went wrong first

- **The record of a later date took a sequence number.** It was a `Tombstone` write, as the banks' index sends. The history checker then found writes that no call explained, in 171 of 1,000 seeds. It is now a repeat record.
- **Dropped files went after two seconds.** With a silent peer, a transfer learned only after its expiry that the others lacked a piece. They now stay for 64 steps.
- **Catching up fetched the new partitions.** Merges write more than the history does, so on a slow link the transfers never ended. A replica with an earlier index now makes the steps itself.
- **Partitions had a fixed size.** Networks with small segments then never reached a partial merge, and one damaged file cost several times the usual repair. Every size now follows the segment.
- **Steps wrote their files at once** in the first design. With slow syncs and small segments that would have stopped execution, so small partitions stay in memory until a checkpoint is stored.

## Ids from before the upgrade

The records that are retained at the upgrade enter the index as they expire. Those that had expired are only in the archives, which differ between replicas: one may have pruned or lost what another has.
An index that each built from its own archive would split the state root. So the banks' own index stays, and covers them.

Deleting it needs three things.

1. Either a release in between, which a network has run for seven days, or an import: a command that builds runs from an archive, a proposal that names their root, and a refusal of given ids until that is approved.
   The imported runs would precede the others in the manifest and never be merged.
2. First outcomes without an archive. With `archive = "discard"`, as on test networks, only the banks' index has them; the replicas' answer is `too_old`.
3. A faster way to many scattered first outcomes. Each window of 4,000 records is one query, and a bank gets 200 a second.
