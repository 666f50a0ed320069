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
The cause is that the allocator gives a filter 29 slices of 64 KiB, of which 17 fit in a chunk of 32 MiB. Allocating the parts of 500 partitions in a loop showed it:

| Filter, page | Exact | Resident |
|---|---|---|
| 14 bits, 4 KiB | 1.952 | 2.088 |
| 14 bits, 8 KiB | 1.851 | 1.972 |
| **13.5 bits, 8 KiB** | 1.788 | 1.904 |
| 13 bits, 8 KiB | 1.725 | 1.868 |

The chosen row passes about a fifth more unused ids (calculated). With 1,037 million ids, from `cluster init --history-size 90GB --retention 1GB` (21 minutes on a busy machine), each of seven replicas had 2,650 to 2,667 MB,
against 658 to 680 MB with a million: **1.92 bytes per id**. The 10 bytes for each retained id come on top.

A week's index costs the execution thread about as much per transfer as executing it does. That is 6% of a core at 70,000/s, but it will lower the highest bulk rate. Spreading the probes of a large block over threads is the next step.
The probes now run [when a block is proposed](old-reads.md#reading-at-the-proposal). In 10 s at 70,000/s, execution took 2.44 s of CPU with the billion ids and 2.53 s without, in one run each on a busy machine.

## What went wrong first

- **The record of a later date took a sequence number.** It was a `Tombstone` write, as the banks' index sends. The history checker then found writes that no call explained, in 171 of 1,000 seeds. It is now a repeat record.
- **Dropped files went after two seconds.** With a silent peer, a transfer learned only after its expiry that the others lacked a piece. They now stay for 64 steps.
  So do the manifests, which therefore need no pin, by reading: one is a single answer, is requested right after the segment roots, and a refusal moves the transfer to a newer target with its verified partitions.
- **Catching up fetched the new partitions.** Merges write more than the history does, so on a slow link the transfers never ended. A replica with an earlier index now makes the steps itself.
- **Partitions had a fixed size.** Networks with small segments then never reached a partial merge, and one damaged file cost several times the usual repair. Every size now follows the segment.
- **Steps wrote their files at once** in the first design. With slow syncs and small segments that would have stopped execution, so small partitions stay in memory until a checkpoint is stored.

## Ids from before the upgrade

The records that are retained at the upgrade enter the index as they expire. Those that had expired are only in the archives, which differ between replicas: one may have pruned or lost what another has.
An index that each built from its own archive would split the state root. So the banks' own index first stayed. It is now deleted, with about 4,000 lines and SQLite.

| Option | Verdict |
|---|---|
| A release in between, which a network runs for seven days | Keeps both indexes, and protects no network that skips it |
| Each replica derives the index at its first start | A replica that lacks a segment cannot execute, and a network that discards its archive never starts |
| The ids pass through consensus, as tombstones of each bank or of the operators | 300 GB of further history, and four hours at the bulk rate |
| The SDK asks an uncertified index of the replicas before each write | Doubles every latency for a week, and protects only the SDK |
| Imported runs that precede the others and are never merged | Two kinds of run in every step, and a manifest file that changes without a step |
| **A governed import, with expiry suspended until then** | The import is the ordinary index, built by the ordinary steps, and the replicas continue from it. Transfer, backup and audit needed no change |

No table records that an import is pending: records have expired and `ids_root` is absent. A UUIDv7 with a later time than the expired records was first exempt from the refusal, so that most payments would continue.
An independent test then paid one twice whose generator had run on local time, hours ahead. Nothing is exempt now. A fixed tag in the SDK's own ids would identify them, but would leave too few random bits.
The approval checks the operator's own replica, because a root that nobody holds would stop execution.

What the banks' index did and the replicas do not:

- **First outcomes without an archive.** The id is refused, as `id_used` or `too_old`. Keeping outcomes and terms in the index would take the history's 89 bytes per id instead of 18.
- **First outcomes in the callback of `submit_operations`.** It reports `id_used`, where the last release reported `too_old`. Resolving it would copy every submission.
- **Ids in segments that every archive has lost.** The import is refused until they are seven days old. Only a network that declares `archive = "discard"` can waive that.

The banks' index also kept an id for 100 million further records, so a span now stays until an eighth of a span has followed it.
Scattered first outcomes took one query each, at 200 a second. A `ReadWrites` of up to 64 records now costs a twenty-fifth; that rate was not measured end to end.
