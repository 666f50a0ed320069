# Merkle hashing of the tables

**Problem.** A root every 4,096 operations is about 300 roots a second at the bulk rate. The checkpoint stage
and its helper threads took 680 ns per transfer, more than execution.

## A mirror instead of a replay

The stage decoded and applied every record to a second set of tables, with its own look-ups. It now receives what
execution wrote: an index and a value per balance, and the final 64-byte lines of any other change.

| Step, ns per transfer | Before | After |
|---|---|---|
| Bringing the copy up to date | 260 | 25 to 42 |
| Root on one thread | 321 | 230 |

One simultaneous run of each on a loaded machine. The root gained from hashing inputs where they lie instead of
copying them, from prefetching the outputs too, and from a two-level bitmap instead of a sort.

The first version sent whole rows, deduplicated through a small filter, and cost the execution thread 41 ns. The
samples were on the filter's branch, so the next one had no branch, and cost **57 ns** ("Overwrite expired segment
files and probe the id index once"). Logging only balances, with no deduplication, is too cheap to show in the profile.

The copies used to compare a checksum of every row before each write. Now a corrupt value that execution writes
reaches the root, and the certificate exposes it. A corrupt field that is never written is found by the rotating
sample alone, even if its row's balance changes. The ledger tests compare the mirror's root with that of a replay
after every block.

Four threads shorten a root, but idle workers spin: a sixth of the helpers' time was stealing and in the kernel. They are
used only while two checkpoints are queued.

## Fan-out, leaf size and multi-buffer hashing

`crates/ledger/examples/benchmark.rs --no-reference`, 2 million accounts, 8 million transfers, built from "Add
compile-time variants of hashing and prefetching". All variants ran at once on a shared Emerald Rapids machine,
three times. The figures are the median block of 4,096, in ns per transfer.

| Variant | Zipf | Uniform |
|---|---|---|
| **Fan-out 4, leaves of 256 bytes, 16 lanes** | 182 to 224 | 388 to 410 |
| Fan-out 2 | 201 to 259 | 405 to 466 |
| Fan-out 8 | 199 to 229 | 374 to 430 |
| Fan-out 16 | 224 to 249 | 417 to 464 |
| Leaves of 128 bytes | 173 to 206 | 339 to 388 |
| One input at a time (`blake3::keyed_hash`) | 718 to 779 | 1,267 to 1,431 |
| No prefetching | 232 to 269 | 459 to 488 |
| No huge pages | 201 to 256 | 413 to 454 |

Multi-buffer hashing is worth a factor of 3.5 and the fan-out hardly matters. 4 and 8 tie, and 4 has shorter
receipts. Smaller leaves are 8% faster but double the tree to 21 bytes per account, and memory is the closer limit.
In a replica, 56% of the stage is now inside BLAKE3's AVX-512 routine.
