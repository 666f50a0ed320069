# The bulk rate

**Problem.** `bulk` should hold 2,200,000 transfers/s with a p99 under 500 ms, on seven replicas and a load
generator that share 32 vCPUs and one disk. On a Zen 3 machine it saved 1.27 million/s, and fell to 885,000/s in overload.

**Result.** It held for 45 s while the host was quiet, with 10 to 20% to spare. While the host is busy it is at the
limit, and misses. One build saturated at 2.43 million/s and, 15 minutes later, a nearly equal one at 1.87.
The guest sees no steal time; the generator's fixed work took 260 ns per transfer in the first period and 365
in the second. "Quiet" and "busy" below are inferred from that. Compare only figures that were taken alternately.

All figures are from a 32-vCPU Emerald Rapids guest with nothing else running, at `--retention 3GB` unless
stated. Each row is one run.

| Build | Host | Offered/s, duration | Saved/s | p50 / p99 ms | Execution thread |
|---|---|---|---|---|---|
| Before | quiet | 1.2 million, 8 s | 1.20 million | 7 / 24 | 66% |
| Mirror and bursts | quiet | 2.0 million, 7 s | 2.00 million | 13 / 83 | 76% |
| Same, 1 GB retention | quiet | 2.2 million, 20 s | 1.79 million | 652 / unanswered | 82%, and 18% in reads |
| Spare files, more shards, 1 GB | quiet | 2.2 million, 22 s | 2.19 million | 33 / 216 | 83% |
| Same, 3 GB prefilled | quiet | 2.2 million, 9 s | 2.08 million | 255 / 615 | 97% |
| Balance log, emptier index, prefilled | quiet | 2.2 million, 12 s | 2.19 million | 26 / 204 | 77% |
| Same, from empty | quiet | 2.2 million, 45 s | 2.19 million | 27 / 202 | 80% |
| Then with one replica down | quiet | 2.2 million, 8 s | 2.18 million | 9 / 147 | 83% |
| Shorter `created_at`, from empty | busy | 2.2 million, 29 s | 1.99 million | 793 / unanswered | 82%; the disk is the limit |
| Then in steady state | busy | 2.2 million, 22 s | 2.18 million | 52 / **596** | 90% |
| Rebuild prefetch, prefilled | busy | 2.2 million, 8 s | 2.11 million | 66 / 401 | 78%; the disk is the limit |

Up to 4 of about 300 roots a second were skipped.

## Where the time goes

CPU time per transfer on a follower, in ns, from the scheduler's counters. The budget is about 1,800.

| Thread | Before, at 1.2 million/s | After, at 2.2 million/s | Limit |
|---|---|---|---|
| Execution | 550 | 365 (410 on a busy host) | 455 for one thread; about 180 for a bare loop |
| Checkpoint and its helpers | 680 | 300 | 165: about nine BLAKE3 blocks ([Merkle hashing](merkle-hashing.md)) |
| Bank connections | 200 | 195 | Copies, TLS, one hash, one signature per 1,000 |
| Ordering | 325 | 135 | Signatures per block; blocks grow with the load |
| History and WAL | 200 | 130 | |
| Total | 1,970 | 1,140 | |

Two limits remain, and they are close together.

- **The disk.** Seven replicas write 93 bytes per transfer each: 29 to the WAL, 53 to the history and 11 in base
  images. That is 1.4 GB/s. While the history still grows, the saturated device took
  1.3 to 1.4 GB/s on a busy host and 1.8 on a quiet one. The p99 peaks recur about every five seconds, as the images do.
- **The execution thread**, at about 1,600 instructions and nine random cache lines per transfer. See
  [ledger execution](ledger-execution.md).

## Bytes written, and how

| Change | Effect |
|---|---|
| `created_at` XORed with the previous write's | 36 to 29 bytes per transfer in the WAL and on the wire. Saturated rate, alternately on a busy host: 1.86 and 1.89 million/s before, 2.07 and 2.16 after. A third pair was cut off |
| Overwriting expired segment files | Below. In the cluster, a WAL append took 1.6 ms with it, against 4.5 ms while the history grew at the same rate |

Seven writers of 512 kB WAL appends and seven of 14 MB segments in 1 MB pieces, all direct and synced, 1.7 s each:

| Old segments are | Kept | Deleted | Renamed and overwritten |
|---|---|---|---|
| Total GB/s | 2.16 | 1.66 | 2.73 |

The file system is mounted with `discard`, so a deletion costs the device work, and so does the next allocation.
Overwriting applies only without an archive; with one, nothing is deleted. A file with a second hard link is never
overwritten, because test networks and backups share files that way.

Not built: a tag for accepted transfers would save 4 of a record's 53 bytes, and zero-run coding most of an
image. The sequence and timestamp are 12 bytes, but a receipt needs each record to stand alone.

## False candidates were disk reads

The execution thread was busy for 100% of the time but used 82% of a core. One probe of the id index in about
40,000 named a record with another id, and confirming it read a page: some 50 reads a second, each behind a full
write queue. The rate is a shard's size over 2^32, so shards are now eight times smaller, which costs almost no
memory. At 60 GB the shard count is capped, and the rate stays at about one in 50,000.

## Overload

8,800,000/s offered. `bench` holds at most 3 million calls and refuses the rest itself, so the replicas see a
standing backlog of about 1.4 s, not an unbounded one. No run changed the view.

| Build | Host | Duration | Saved/s | Share of 2.2 million | p99 in the next run, 2.0 or 2.2 million/s |
|---|---|---|---|---|---|
| Balance log, from empty | quiet | 8 s | 2.43 million | 111% | 123 ms |
| Shorter `created_at`, steady state | busy | 20 s | 1.80 million | **82%** | 179 ms |
| With the fix below, prefilled | busy | 14 s | 2.15 million | 98% | 133 ms |

In the second run 2.06 million operations a second were committed but only 1.80 million saved. The SDK gives a
queued broadcast four timeouts, but only one once a replica has replied, and counted that one from signing. So every
request that had waited over a timeout was signed again at its first reply, milliseconds before its quorum. Each
duplicate then read the history. The timeout now runs from the first reply, and committed and saved rates agree.

Peak memory was 1.89 to 2.00 GB per replica with 57 million records, overload included. The limit is 2.03 GB.

## On other processors

On a Zen 3 guest at `--retention 1GB`, 1,800,000/s held for 14 s with a p99 of 64 to 66 ms, and the rate saturated at 1.87 to
2.03 million/s. The commit before the limit on relayed bodies saturated at 1.86 to 2.08 million in alternating runs, so that limit costs nothing.

## Images and history syncs

On the Zen 5 guest at 2,200,000/s, images went through the page cache, and deleting them discarded 182 MB/s.

| Change | Effect |
|---|---|
| Write an image directly, over the last expired one, at 40 instead of 100 MB/s | The recovery thread fell from 18 to 4% of a core, and discards to 17 MB/s |
| Sync the history at most every 12 ms | Switched every second in one run: the two WAL syncs of a median request took 3.0 against 3.8 ms |

On the Zen 3 guest, in three alternating runs each, the saturated rate was 1.43 to 1.75 million/s with both against 1.61 to 1.79 without, at `--retention 3GB`. In a second sitting
at 1 GB, with the faster signatures too, it was 2.01 to 2.11 against 1.75 to 2.05. The ranges overlap, so no gain in rate is shown. There the execution
thread is 90 to 94% busy, and the disk takes 1.3 to 1.4 GB/s.

"Add variants of execution's prefetching and block size for comparison" alternates these within one process. Median time of a block of 8,192 against the present
code, in six simultaneous processes:

| Variant | Change |
|---|---|
| A rolling prefetch in the first phase; in the second | 6 to 18% slower; 5 to 18% slower |
| Groups of four, eight operations ahead, in the second | 6% faster to 4% slower |
| Two lines of id tags instead of three | 10% faster to 1% slower |
| Both phases per request of 1,024 instead of per block | 6 to 14% faster. Not adopted: a block's reads would no longer precede all its changes |

My first comparison changed the variant with every block and showed 19 to 41% for the last row. The block after each such one was slow, probably from cold buffers.
