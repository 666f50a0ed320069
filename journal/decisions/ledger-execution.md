# Ledger execution

**Problem.** One thread must decide, record and apply every transfer, with an exactly-once check against
600 million earlier ids in about 10 bytes of memory each, and every replica must give the same bytes
whatever its hash seed, restart point or disk. The goal was 250 ns per transfer. The first version took 510 to
730 ns on a loaded machine. It now takes 215 to 340 ns alone, and 365 to 410 ns in a cluster at full load; see
[the second pass](#second-pass).

All figures are from `crates/ledger/examples/benchmark.rs`: 2 million Zipfian accounts, 1,800 banks,
random ids, a 35-byte reference, requests of 1,024 and blocks of 4,096, unless stated. The 32-vCPU machine
was shared (load average 14 to 130) and equal runs differ by up to 60%, so single changes were judged by
callgrind's instruction count. Nothing was measured on a quiet machine.

## Decisions

**Varints instead of borsh.** Fixed-size fields make a transfer record 110 bytes; it is 89 with a prefix
varint (85 on average in the benchmark), and 54 without a reference. Seven replicas write each transfer
to the WAL and the history, so bytes bound throughput. The price is CPU: a varint costs about 25
instructions each way, and the codec is a quarter of execution. Borsh was not built.

**Reads first, then changes.** Phase one probes the index and reads every candidate. A failed read
therefore changes nothing, and cold reads can overlap. The price is a second probe for ids of the same block.

**The id index** holds a 32-bit tag and the low 32 bits of the record index, in up to 16,384 shards.
A shard is rebuilt alone when 90% full and drops expired entries then, so neither growth nor expiry
pauses. One table per segment would make expiry trivial, but a miss would probe 2,300 tables. Measured:
10.1 bytes per record at 100 million records, live and rebuilt. Hashing plus rebuilding ran at 3.5 GB/s on
12 threads and 0.6 to 1.4 GB/s on 4. It was not run at 600 million.

**Horizons need no read.** The index keeps each segment's highest `created_at` per bank. It is derived
in the same pass as the ids, and the executor writes the result as records, so replay needs only them.

**The read budget had to be replicated.** False index hits depend on the seed, so only confirmed hits
can be charged, and an exhausted bank must be refused before probing. A fixed allowance per block needs no
state, but blocks come every millisecond, so any allowance that serves a real batch is no limit. The bucket
is one timestamp in the bank's row, written by a record. The operators share bank 0, where a common
budget would let one of them block governance, so they get a count per key instead.

**Consent to a group is a hold** that names the digest of the legs. Signatures inside the group were the
alternative; they would put 20 µs per leg on the execution thread and need their own expiry, revocation
and replay rules, all of which holds already have.

**Governance is one write with 2f+1 offline signatures.** A table of pending proposals would let one
operator fill it or occupy another's id. Here bank 0 records nothing without a quorum.

**Statements use a derived index per segment,** with each account's net amount and runs of 64 records:
8 bytes per record under Zipf and 20 under uniform traffic, built in 120 to 230 ms per segment
(`decisions/statement-indexes.md` has the levels that were added later).
Back-pointers in the records would need no index, but would reveal the counterparty's other activity in
a receipt, and an opening balance would walk every later entry of a busy account.

**The live feed is cut from each block** at boundaries that follow from block time. Polling through
ordering would cost five one-way delays per page, and a signed request per bank for each poll.

## Speed

| Step | Instructions per transfer | Time per transfer |
|---|---|---|
| First version, prefetching in batches of 32 | 4,010 | 1,000 to 1,270 ns |
| Rolling prefetch, alone | | no gain visible in execution; roots 610 to 440 ns |
| One-line account buckets, SIMD tag match, flat net positions, ASCII check, forced inlining | 3,460 | replay 515 to 430 ns |
| Row hints from the prefetch, cheaper varints, spare room in small shards | 2,810 | 665 to 845 ns |
| Inlining the transfer path | 2,700 | 650 to 770 ns |
| Multiply-shift instead of SipHash | 2,580 | within noise |
| Encoding records into a slice instead of a `Vec` | 150 fewer, plus zeroing | 360 to 635 ns, against 511 to 693 alternately |

Replay (`apply_records`) is now 260 to 340 ns, and the root after each block 350 to 420 ns on one thread.
A resent transfer whose record is in memory costs as much as a new one: 630 to 660 ns, down from 690 to 770
when confirming it decoded the whole record. One transfer per request, uniform, cost 1,970 ns.

With 20 million uniform accounts: opening 8 s, first root 1.1 s, snapshot 2.5 ms, execution 1,260 ns,
root 1,670 ns. The slowest block took 83 ms, probably while the pages shared by a fork were being copied.

Tried and dropped: `#[repr(u64)]` on the enums (40 fewer instructions), and a hand-written decoder for
transfer records (170 fewer in replay, but a second copy of the format).

**Wrong guess.** A minimal transfer loop, written first to estimate the hardware limit, takes 170 ns and is bound by cache misses, and so this code was expected to
be. It is bound by instructions: that loop has no codec, rules, replies, index growth or copy-on-write.
A profile of a real replica agreed: 84% of its memory was in huge pages, and the kernel had under 4% of
the thread. The profile is now flat. The next real gain is to move work off the thread: phase one is a fifth of
it and changes no state, and record encoding is about a tenth. That raises the rate but saves no CPU.

## Second pass

For the [bulk rate](bulk-rate.md), on an Emerald Rapids machine. Cluster figures are from `perf`, in ns per transfer.

| Change | Effect |
|---|---|
| A path for accepted transfers that shares the rules but keeps the record in registers; row indexes passed along instead of four look-ups; summaries per run of one bank; a reused record buffer; 64 kB pages; prefetching in bursts | Together 550 to 380 in the cluster, including 41 for the mirror's log. Replay 260 to 190. They were not measured separately |
| Inserting an id where its probe ended, instead of probing twice more | Removed 20 of insertion and about 17 of a second probe |
| Up to 100 MB of slots that keep an index below 134 million entries at 65 to 85% load, not 87 to 92% | Probing 100 to 65; rebuilds 10 to 23 |
| Finding the accounts in the first phase, while the id's buckets load | 5% alone, in three simultaneous pairs |
| Prefetching in a rebuild | 13.5 to 14.0 before and 8.5 to 11.0 after, in three simultaneous pairs of the benchmark. In the cluster rebuilds took 40 before, and were not measured after |

That leaves about 1,600 instructions: 860 to decide, apply and encode, 330 to decode and 370 to probe and prefetch.

**Huge pages and prefetching.** The benchmark with `--no-reference`, variants from "Add compile-time variants of
hashing and prefetching", all at once on a shared machine, three times. Median block, ns per transfer, with 8
million ids in the index. Equal code differed by 20% between processes.

| Variant | Zipf | Uniform |
|---|---|---|
| **Bursts of 32, huge pages** | 228 to 342 | 300 to 339 |
| Bursts of 4 | 298 to 388 | 347 to 417 |
| No prefetching | 413 to 562 | 498 to 535 |
| No huge pages (`PR_SET_THP_DISABLE`) | 303 to 493 | 364 to 422 |
| Compiled for x86-64-v3 | 230 to 322 | 315 to 332 |

AVX2 and BMI2 gain nothing, so there is no run-time dispatch here. For the id index alone, a C loop over 600 MB
read one random line in 12 ns with huge pages and 20 ns without, and three adjacent buckets in 32 and 36 ns.
With 40 ns of other work per item and no huge pages, a rolling prefetch took 103 ns and bursts 71; with huge
pages the rolling one was slightly ahead, 56 against 65. Prefetching into L2 only made no consistent difference.

**Helper threads lost.** Two threads shared the first phase of blocks from 2,000 operations ("Plan large blocks on
helper threads"). At 2.3 million/s, three alternating pairs: the execution thread fell from 88 to 72% of a core, but
its elapsed share only from 89 to 86%, and the helpers used 35%. Waking a thread with cold caches takes about as
long as its part of a 2 ms block. So the guess above, that the next gain is to move work off the thread, was wrong
within a block. A stage that works a whole block ahead was not built, because its probes would race with insertions.

**Also dropped.** A match arm that would write a decoded transfer field by field: the compiler made it a call.
Two-choice buckets, after a simulation: following a rebuild in tag order, 36 to 57% of them were full at 92% load.

## Bugs found by reading

- Admission replaced keys per listed bank, so revoking a bank's last key listed nothing and left it
  admitted. The key list now names every bank.
- Selecting replies by matching them to the block's requests dropped the pages of earlier subscriptions,
  and every reply after such a page.
