# Look-ups and resends of old ids

## Problem

When banks checked ids that were minutes old, 44% of the look-ups got no answer. A bank's budget paid for 5,000 old pages a second, and all banks' for 10,000.
The target is 50,000 a second, half from one bank, beside 100,000 new transfers a second, whose p99 may rise by a quarter.

## The price

An old page now costs an eighth of `old_read_cost_us`. A lower default would have left every existing network as it was, because a genesis file cannot change, and would have made queries and guesses of an owner eight times as cheap too.

## The threads

`benchmarks/old-ids` runs that load on seven replicas. With the new price and a rayon pool of 32 threads per replica, on a quiet machine of 32 cores:

| Run | New transfers alone, p99 | Beside the old ids, p99 | Unanswered old ids |
|---|---|---|---|
| 1 | 71 ms | Infinite | 5% |
| 2 | 79 ms | Infinite | 7% |
| 3 | 67 ms | 1,409 ms | None |

The earlier build did not finish within 130 s in any of three runs, so there is no ratio.

The first guess was the disk's latency, but the data in memory was no faster. Two thirds of the pool's CPU time went into waking, spinning and stealing, and each block waited for its slowest thread.
The rest was tried with four replicas at 40,000 new and 30,000 old ids a second, one run each, on a machine with two to four times as many runnable threads as cores. Only the counts mean much.

| Pool | CPU of the helpers per replica | Context switches of helpers per block |
|---|---|---|
| Rayon, 32 threads | 1.0 cores | |
| The caller reads too, and a read of over 60 µs wakes two more helpers | 0.34 to 0.48 cores | 25. A woken helper's first read is slow from cold caches, so it woke the next |
| A read that is off the CPU for 30 µs wakes them | 0.36 cores | 74, in longer blocks. Waking a helper preempts the waker |
| The caller also repeats unfinished reads instead of waiting | 0.54 cores | 37 |
| **A voluntary context switch during the read wakes them** | 0.33 cores | 4 |

The last row's run answered everything, at a p99 of 149 ms against 49 ms without old ids. The full case has not been repeated on a quiet machine; with four times as many runnable threads as cores it left 9% unanswered.
So the target is not shown to be met. The new price also lets flooding banks cause eight times as many reads, which has not been measured either.

On a quiet machine that build then answered everything, at a p99 of 390, 1,260 and 464 ms.

## Reading at the proposal

| Option | Verdict |
|---|---|
| Answer look-ups and resends later, from another thread | A resend's read decides whether it is paid, because the table of ids has false candidates, and each hit is charged in the state. The SDK also puts a bank's new and old ids into one request |
| An exact table of ids | 16 more bytes of memory per retained id |
| **Start the reads when the block enters the WAL** | No rule changes. Execution plans the block twice, and uses an early result only where its own plan asks for it |

A backlog of committed blocks gets the same hint 16 blocks ahead, because a restarted replica otherwise waited for each block's reads in turn.
The early plan gets the budgets' refill of only its own block interval; with that of all blocks in flight, a flooding bank would cause about ten times its reads.

Profiles of one replica under the full load, on a machine that others shared, so only the CPU times and counts mean much:

| Finding | Change |
|---|---|
| Execution ran for 1.9 s and waited for a core for 4.1 s. A third of its context switches were in the call that wakes a helper, which had inherited its short time slice | Helpers use `SCHED_BATCH`, and execution wakes one, which wakes the others |
| Hints stopped behind a backlog of eight blocks, so a backlog sustained itself | No such limit. They stop after 16 blocks without a read, which spares bulk loads the second plan |
| A read takes 16 to 20 µs, a third of it to open and close the segment | A thread keeps its last file open during a block's reads |
| Pages were freed by execution, on another core | A helper returns only the requested records |

A checksum per page in place of its 85 hashes would save about another third, but every other read of the history is verified against the certified hashes.
In the simulator, queueing the hints like other inputs changed every seed's path, and two tests failed. The hints now take no simulated time, like the reads.

Alternating runs on a quiet machine, with the p50 and p99 of the new transfers beside the old ids in ms. Everything was answered. The changes were not measured apart.

| Build | Run 1 | Run 2 | Run 3 | p99 without old ids |
|---|---|---|---|---|
| Before (14268a5) | 126, 442 | 98, 547 | 94, 439 | 53, 65, 57 |
| With these changes | 78, 394 | 85, 388 | 116, 376 | 60, 67, 56 |

The old ids' p99 was 353 to 400 ms for bank 1 and 388 to 399 ms for the others, so their target holds. That of the new transfers is missed fivefold: the guess that waiting for reads was the main cause was wrong, or incomplete.
Both builds used 22 of the 32 cores over the run, and more during the old ids. Still to be separated: a lack of cores, the step in the load at 10 s, and the first reads of pages that were written past the page cache. Percentiles per second would show it.

One run of `flood:lookups` gave the other banks a p50 of 532 ms and a p99 of 1,574 ms. The earlier build was not run, so the cause may be the lower price of old pages, the second plan of each block, or neither.
