# State layout

Unless marked *quiet*, figures come from a 32-core machine that eight other jobs kept at a load average of
40 to 130. They rank options; they are not limits. The state has 2 million accounts (128 MB of tables).

## Problem

A checkpoint comes 17 times a second at peak and 270 times at the capacity target, and its digest must
cover 60 GB without pausing execution. Every later read, every piece of a transfer and every receipt must
be checkable against that digest, in at most 10 bytes of memory per record, nearly all of which the id index
needs.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Segment boundary | A byte size; a record count | **Record count**, 4^9. A segment is then one Merkle subtree, whose root is the same under every later certificate. Its size varies (15 to 22 MB measured) |
| Leaves | One per page; one per record | **Per record**, so a receipt reveals no other record. Multi-buffer BLAKE3 keeps leaf hashing near 12% of a refill's CPU |
| Lowest level in memory | 256 records; 64 records | **64**: 0.56 B per record, and a verified read is about 6 kB. Reasoned, not measured |
| History root | One root; a list of peaks; two roots | **`sealed_root` and `open_root`**. With one root, serving a proof for an older certificate means rebuilding that tree's right edge from disk. With two, the checkpoint file and 32 bytes per segment authenticate every segment before any is read |
| File framing | Header and page checksums; bare records | **Bare records**. The certificate is the checksum, and the version is in the name. A flipped length prefix costs the rest of one segment |
| Repair | In place; new file and rename | **Rename**, and the open segment is rewritten at every load. No process modifies a file that it did not create, so test networks hard-link every file and a crash leaves no mixture |
| Image interval | A genesis parameter; derived | **Derived** from the retention and the account count. At the defaults it is 128 MB per 16.8 million records, 9% more writes, and a restart replays at most one interval (two if the newest image was not finished) |
| Who owns files | A thread per job; one stage | **One recovery stage** for images, the certificate, expiry, scrubbing and repair, so they cannot race. The history stage only appends |
| Statement indexes | In memory; derived files | **Files**, built at 10 MB/s and on demand. They start with the page table, so an archived segment is read without a scan |

A certificate is stored only once one of its two images is on disk, and files expire only behind a stored
certificate. That is the whole crash-consistency argument. The tests cut the power at every disk operation
of execution, imaging and expiry, and require a reload with no peer.

## The checkpoint thread

On the quiet machine it saturated at 1.0 million transfers/s, about 900 ns each. The ledger benchmark, in
blocks of 4,096, three runs, ns per transfer:

| Step | Zipf | Uniform |
|---|---|---|
| Apply | 319 to 365 | 351 to 368 |
| Root, one thread | 432 to 481 | 801 to 847 |
| Root, four threads | 200 to 382 | 324 to 640 |

- **Parallel root.** The changed leaves are split into equal shares at subtree boundaries. Equal ranges of
  the tree would give most of a Zipfian block to one thread. The low end of each range is the least loaded
  run. The gain is in elapsed time only; the CPU total does not fall.
- **Skipping roots under backlog.** Apply plus the parallel root is still above the 450 ns that 2.2
  million/s allows. With eight checkpoints queued, a replica computes only every eighth root. This departs
  from a checkpoint every 4,096 operations, so it is counted (`checkpoint_skipped`) and should be reported
  with any throughput figure. Its gain was not measured on its own.
- **Later,** the stage received changed values instead of records; see [Merkle hashing](merkle-hashing.md).

The background indexer took 15% of a core per replica at 1.0 million/s (quiet) while falling ever further
behind. It now pauses while the history grows more than twice as fast as it can index.

## Duplicates

Overload collapsed on the quiet machine because a resent transfer cost about 20 times a fresh one. Each
look-up took a lock and a search, and beyond the 32 MB cache a page read and 64 hashes. A block now keeps
the runs that it has found, reads ahead when records are adjacent, and reads old runs in parallel; the
cache is 128 MiB. These were not measured separately.

## Memory

Peak resident memory of one replica that loads 6 GB (70 million records). The limit is about 2.16 GB.

| Change | Peak, GB | Load time, s |
|---|---|---|
| A fresh buffer per segment, 28 in memory, 32 threads | 2.27 to 2.37 | 4.2 to 6.2 |
| Same, allocator purging at once | 1.98 | 5.9 |
| Same, and without huge pages | 1.56 | 8.6 |
| Reused buffers, 18 in memory, 12 threads, index shards 92% full instead of 88% | 2.04 to 2.08 | 3.6 to 5.0 |
| And 6% of slack in a new buffer | 1.75 | 2.9 |

The wrong guess was that the window alone set the peak. Freed 22 MB buffers stayed with the allocator, and a
reused one was reallocated at twice the size by the first slightly longer segment. Huge pages cost about
380 MB of slack and are kept for their speed.

After 10 million more transfers at 400,000/s the peak was 2.31 GB against a limit of 2.27 GB. The record
cache then went from 192 to 128 MiB and the index's spare room from 150 to 75 MB. A four-replica run with
200 banks then peaked at 1.87 GB with 66 million records (limit 2.12 GB) after 85 s at 500,000/s.
Index and page hashes together are about 10.2 B per record, so at 60 GB the limit is close.

## Two copies of the tables

The root comes from the checkpoint stage's copy, so a corrupt balance in execution's copy matched every
certificate for as long as it changed no decision, while reads of it were wrong. Hashing both copies would
double the largest cost. Each copy now folds a row into a 64-bit checksum just before writing it, and each
checkpoint compares those checksums together with a rotating 128 kB sample of each table. A mismatch is
handled as a divergence. Its cost was not measured. The checksum before each write went with the
[mirror](merkle-hashing.md); the sample stays.
