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

## The cause of the tail

`old-ids`, cut to 18 s, with the latencies of each second beside the counters of the disk and of one follower's threads. Seven replicas shared one virtual disk and 32 EPYC vCPUs.
The latencies are the p50 and p99 in ms of all calls of the 1,799 small banks. Each row is one run; before the old ids the p99 was 52 to 76 ms, or up to 125 ms with over 4 cores of steal.

| Variant | Steal, cores | First second of old ids | Its disk reads, MB, and mean WAL sync | p99 of each later second |
|---|---|---|---|---|
| As before | 0.3 | 331, 511 | 19,353, 284, 3.7 ms | 111 to 185 |
| As before | 5 | 479, 766 | 17,099, 287, 7.8 ms | 992 to 1,306 |
| No read-ahead by the kernel (`POSIX_FADV_RANDOM`) | 2.5 | 432, 633 | 33,626, 215, 5.3 ms | 200 to 523 |
| **History written through the page cache** | 0.2 | 75, 130 | None added, 0.8 ms | 105 to 130 |
| The same | 1.5 | 89, 146 | None added, 1.3 ms | 129 to 278 |
| The same | 4 | 258, 461 | None added, 2.3 ms | 212 to 486 |
| All files in memory | 1.7 | 73, 119 | | 95 to 108 |
| Control: 50,000 more new transfers in place of the old ids | 2 | 64, 103 | None added, 1.1 ms | 95 to 116 |

So there were three causes.

1. **The first read of each page.** The history was written past the page cache, so all seven replicas read its last seconds back at once, from the disk of their WALs. That one second decided the run's p99.
   The history now goes through the page cache. The benchmark's ids are therefore served from memory, as are ids that are minutes old on a real machine. Older ones still need the disk, and the first two rows show what a sudden 50,000 a second of those cost here.
2. **Any 50% more load.** The control raises the p50 from 51 to 68 ms and the p99 to 1.7 times its value, without one old read. So the goal of 1.25 times is not within reach of the read path on this machine. The step is about one round trip, which suggests the SDK's batching or its routes; that was not separated.
3. **Cores.** With old ids 6 of 32 are idle. Execution is then on a core for 37% of the time, against 23% in the control, and waits for one for another 33%. The read threads take 0.56 cores per replica, or 11 µs per read.
   Once that sum nears 100%, as it does with 3 or more cores of steal, execution queues. With the page cache it is almost never blocked otherwise.

In a `perf` profile on a busy machine, the read threads spent about 40% on hashing a page and its allocations and 17% on copying it from the kernel. A checksum per page would so save under 2 of the 26 cores, and was again not built.
Execution's largest item, at a fifth, was decoding requests and probing the table of ids, which it does twice per block.

Alternating runs of the whole benchmark with one binary, as p99 in ms. Everything was answered, and the old ids' p99 was at most 223 ms with the page cache.

| History writes | New transfers alone | Beside the old ids | `bulk` at 1,500,000/s: p50; p99 |
|---|---|---|---|
| Direct | 55, 62, 56 | 666, 480, 370 | 9.0, 9.9, 9.5; 42, 37, 49 |
| Through the page cache | 60, 58, 62 | 214, 117, 165 | 12.6, 10.1, 13.2; 64, 39, 61 |

So the goal of 1.25 times is missed at 2.8, from 8.6. The two slower runs of the second row had more steal, but `bulk` may pay for the copy. Writes of 1 MiB or more are therefore direct again; that threshold was not timed.

## The flood of look-ups

Both guesses above were wrong: that flood reads only recent records, so it pays no old price and starts no second plan.
The budget acts after ordering. Three banks sent 450,000 look-ups a second even on a busy machine, of which it allows 150,000, and each cost execution 0.6 µs on average.
So execution was saturated. The leader's window follows only its own execution, and one follower was 154 blocks behind.

| Option | Verdict |
|---|---|
| Skip the probes of a look-up that will be throttled | The flood would only run faster, until something else saturates |
| A window that follows the quorum's execution | Right for every kind of flood, but it changes a message, and its queue alone is 140 ms. Not built |
| Pause the bank for each throttled look-up | The feedback takes a commit, so it would alternate bursts of 8 MiB with pauses of seconds |
| **For a second after a throttled look-up, count the bank's operations against its request rate** | 200,000 a second, in pauses of 20 ms. Copies of a request and throttled resends do not start it, so neither a faulty replica nor an outage slows a bank |

With one binary and that limit off and on, the other banks' p50 and p99 were 892 and 2,437 ms, against 73 and 127 ms.
Each replica counts by itself, so a bank that sends each one different requests gets several times the rate, within the followers' lanes. Floods of operations without a budget, such as reads of accounts, are as before.

## Replicas that are slower than the budget

The scenario of [an earlier bug](../bugs/recent-reads-stall-execution.md) failed again in four of four runs, on 32 cores with 400 to 800 runnable threads. The other bank's maximum was 5 to 7.9 s, against 1.3 s in format 3. On a quiet machine it was 0.06 s.

The first guess was a hit that costs more than its price, or reads that the proposal and the execution both make. A profile of one follower of four refuted both. That run passed, at 1.4 s, but with two replicas `not_ready`.

| Over 21 s | |
|---|---|
| Reads | 21,000 a second of 14.4 kB, which is one page per answered repeat. All but 4 MB/s came from the page cache |
| Price of such a page | 44 µs |
| CPU per read | 16 µs on the helpers, and 8 µs for all of execution |
| The whole replica | 0.65 cores |
| The execution thread | On a core for 17% of the time, and waiting for one for 80% |

So the price holds, and the cause is the discount. The budget refills with block time, so on a replica that is slower than the price, only the leader's window and the lanes bound the backlog.
They weigh an old read like a new transfer, and the smallest window holds 32,768 operations. Format 3 had the same limit, on replicas eight times as slow.
Neither the page cache nor the operation limit applies: the pages were cached, and resends do not start that limit.

The simulator shows it with a slow disk. One bank looks up 20,000 such pages a second, and the table has another bank's maximum latency, rounded up to 0.1 s.

| Disk | Pages, duration | Default price | Price of format 3 |
|---|---|---|---|
| 400 MB/s | 2,000, 10 s | 0.2 s | |
| 200 MB/s | 2,000, 10 s | 3.9 s | |
| 100 MB/s | 2,000, 5 s | 7.4 s | 0.2 s |
| 50 MB/s | 1,000, 5 s | 7.7 to 7.9 s, five seeds | 0.3 s, three seeds |

With only 500 pages it stayed at 0.5 s on 100 MB/s, because a block reads each page once.

None of these was built, so it is a known issue with an expected-failure test.

| Option | Verdict |
|---|---|
| A higher price | The target needs 25,000 of one bank's 40,000 pages a second |
| Discount only the first 8 KiB of a page, or cache old pages | That would pass this scenario, but not one with short records or other ids |
| Limit the old pages per block | A bank can spread its reads over small blocks, which all fit into the window |
| Limit the bank's operation rate while execution lags | It would also slow that bank's new transfers after any pause of a replica, and the report comes only after the slow blocks |
| Weigh a bank's operations by their measured execution time, in the window and in the lanes | The likely fix. Leader and followers must agree on the lanes' weights, so it changes the protocol |

## A limit from the measured time

The lanes need no common weights if the limit precedes them. Every replica's execution measures its steps with old reads over periods of 250 ms, less 2 µs per operation.
Once they take a quarter of a period, admission reads the heavy readers only so fast that they take half of execution's time. No rule or message changes.

| Option | Verdict |
|---|---|
| Close the leader's window while its execution is late | The lanes bypass it, and after each stall the budget is full again: two stalls of 1.6 to 3.2 s per call. Not built |
| Pause the bank for the time that it has used | Its backlog then arrives in one burst, with the same stalls. Not built |
| Act only after two slow periods, which would ignore a paused process | The backlog of the second period is already 9 s. Instead a read counts with at most 32 times its price |
| **Count each of the bank's operations at its measured cost** | Chosen. It also slows that bank's new transfers, which share its requests |

The other bank's maximum latency in the simulator, rounded up to 0.1 s, from one seed:

| Disk | Operation | Before | Now |
|---|---|---|---|
| 200 MB/s | Resends | Not run | 0.3 s |
| 100 MB/s | Look-ups | Not run with 1,000 pages | 0.7 s |
| 50 MB/s | Look-ups | 7.7 s | 1.7 s |
| 50 MB/s | Resends | Not run | 1.8 s |
| 25 MB/s | Look-ups | Not run | 4.4 s |

What remains is the first period: the limit starts only when a slow block has ended, and what was ordered meanwhile must execute. That wait grows with the square of the disk's slowness, until the leader's window is full.
So a bank that reads in bursts, more than 5 s apart, causes it each time.

## What the new transfers wait for

`old-ids` on a quiet machine of 32 EPYC vCPUs, alternating with release 0.4. `COLD=1` evicts the history from the page cache a second before the old ids join. Everything was answered. The figures are the new transfers' p99 in ms, alone and beside the old ids.

| Case | Release 0.4 | With the limit above |
|---|---|---|
| Cold | 58, 525; 55, 473; 69, 539 | 55, 484; 58, 478; 74, 923. The third pair of runs had 0.6 and 0.8 cores of steal, the others under 0.2 |
| Warm | Not run | 57, 190; 63, 194 |
| Control: 150,000 new transfers/s and no old ids | Not run | 95 |

**The target of 1.25 times is missed:** 8.8 times cold, as in the release, and 3.2 times warm. Nothing was changed for it. `benchmarks/phases`, from one run each, shows why the read path cannot meet it:

| Wait of a call, ms: typical; slowest 1% | Control | Warm | Cold |
|---|---|---|---|
| SDK: batching and window | 9; 39 | 19; 63 | 16; 96 |
| SDK: credit | 0; 0 | 0; 0 | 0; 334 |
| Pool | 2; 3 | 2; 7 | 2; 138 |
| Queue to execution, and execution | 2; 2 | 4; 39 | 4; 13 |
| In all | 67; 108 | 81; 216 | 76; 641 |

- At least 97% of the slowest 1% are in the first second of the old ids, warm or cold.
- From a cold cache they wait for credit and in the pool, and hardly for execution. Probably the credit's rate falls when the replicas stall on their shared disk, and recovers more slowly than they do. That was not tested.
- The control alone is 1.65 times the p99 at 100,000/s, and its largest wait is the SDK's batching.

| Not built | Why |
|---|---|
| Read a whole segment once a block needs many of its pages | It would suit only this benchmark's three segments, and multiply a bank's reads by 200 |
| Let a load fill the page cache with the newest segments | It would help after a real power loss, but slow every restart |

## Unanswered calls after a restart of all replicas

The same trace in `chaos`, with all replicas killed at 11 s, which stops commits for about 3 s. One run each, on a machine that others loaded.

| Build, cache | Unanswered | p99 |
|---|---|---|
| Without the limit, warm | 0 | 10.2 s |
| Without the limit, cold | 6,342 | 8.6 s |
| With the limit, cold | 84,104; 99,344 | Infinite |
| The same with `old_read_cost_us=40` | 0 | 4.0 s |

Where the history was read, all of them were bank 1's, and no answered call of that bank had taken over 13 s, against a timeout of 20 s. That bank got a third of its rate or less until the others' load ended, and then drained
230,000 calls a second, a third of them old: twice its budget. So they were most likely `throttled`, which `bench` counts as unanswered and `execute_batch` repeats. No transfer was lost.
The limit may have enlarged that backlog, because it also slows a heavy reader on starved cores. These runs cannot tell.

### The causes

Later runs printed each error and each measured cost. All are single runs of optimized builds without LTO, at raised priority beside 150 to 460 runnable threads, from a cold cache.

1. **The limit charged bank 1 for the reads of all banks** ([bug](../bugs/heavy-reader-pays-for-all-old-reads.md)). That enlarged its backlog, and is fixed.
2. **A backlog exceeds the read budget,** with or without the limit. It holds 0.5 s, or 20,000 pages, and 3 s of outage leave bank 1 with 75,000. It drains them at up to 370,000 calls a second.
   Of 210 sampled errors, 203 were `throttled` and 7 `ReorderedRead`. The caller of `submit_operations` must repeat both, and `bench` counts them as unanswered. The `execute_*` calls repeat them.

| Build | Commit gap, s | Unanswered | p99, s |
|---|---|---|---|
| Charged for all reads | 2.7 | 0 | 4.5 |
| Charged for its own | 2.5; 3.5; 6.0 | 0; 56,975; 152,778 | 3.8; infinite; infinite |
| Also paced by the price of its reads, once they outrun the refill for one period | 12.2 | 213,035, of which 99,845 were not sent | Infinite |
| Charged for its own, and a `bench` that repeats those two errors every 200 ms for 20 s | 3.0; 7.3 | 0 after 49,527 repeats; 14 after 195,048 | 9.2; 19.2 |

The gaps over 5 s come from a longer outage. The machine's load differed too much between the runs to compare their latencies.

| Not kept | Why |
|---|---|
| Pacing by the price | A replica learns a request's price only by executing it. About 75,000 calls were throttled within 0.2 s, before its first period had ended |
| Repeats in `bench` | It would change the measurement and the workload of the fault tests, and no bank's result |
| Let the budget fill beyond 0.5 s during a gap between two blocks | The likely fix, because the replicas read nothing then. It changes the rules and the meaning of `reads_refilled_at`, also for the shared budget. Not built |

So "all answered at the first attempt" is missed, and has an expected-failure test.
In the run with the gap of 7.3 s, bank 1 also got no answer for 5.0 s while others did. Its measured cost was then under 5 µs, so the limit was not the cause, which is unknown.

## Credit is not the cause of the cold tail

`COLD=1 old-ids`, cut to 14 s, so its p99 covers only the first 4 s of the old ids. One run each under `benchmarks/phases`, on that loaded machine, in ms. Everything was answered.

| Build | New transfers' p99: alone; beside old ids | Their p50 beside old ids | Slowest 1%: credit; pool; queue to execution |
|---|---|---|---|
| Bank 1 charged for all reads | 109; 1,348 | 450 | 1,178; 4; 22 |
| Charged for its own | 107; 695 | 180 | 0; 180; 63 |
| The same with an SDK that never waits for credit | 126; 683 | 324 | 0; 114; 122 |

- The first row's wait for credit fits the limit's pause: a bank that is not read gets no grant. On the quiet machine, release 0.4 had the same p99 without that limit, so the fix may gain nothing there.
- Without credit the p99 is the same, so the guess that credit recovers too slowly is not supported. The small banks, which are never limited, wait about as long as bank 1.
- What stands in the way is the disk. Seven replicas need 350,000 pages a second from one disk, which delivered 19,353 reads and 284 MB in the first second, or 33,626 without read-ahead (above).
  Blocks execute in order, and only a read tells a resend from a new transfer, so all calls wait until most of the history is cached. A p99 over 14 s tolerates only 0.14 s of that.

The target of 1.25 times is still missed, at 6.5 in this cut. These runs were not repeated on a quiet machine or with one disk per replica.

## The case of 25 MB/s passed only by its seed

Another developer measured 4.6, 5.2, 8.2, 8.9, 8.7 and 8.7 s on seeds 1 to 6, against the test's limit of 5 s. After later changes of timing, seeds 1 to 4 gave 8.8, 5.2, 4.6 and 5.2 s, and the test failed.
Ending the first period early changed none of them: the first block alone takes 576 ms, and the limit starts when it ends. Why seed 1 waits 4 s longer is not known.
So the case belongs to the open bug of the first period. It moved, with the same load and limit and six seeds, into an expected-failure test. No second developer has checked that replacement yet.

## Measuring within a block

A trace showed why the first wait was so long. The first block was one step of 720 ms, and its cost was reported at the start of the next step. Actions leave at the end of a step, so admission got it after 1.4 s.

Execution now waits for about 128 pages per step, and the meter gets that fraction of the block with the prices that its plan estimates. A period ends as soon as its reads exceed their share, and a step that reports a cost reads nothing.
A block whose reads did not start at its proposal gives up at its first read, and starts them then. That repeats its plan twice, but only for blocks with over 128 pages on the disk.

The other bank's maximum latency in the simulator, rounded up to 0.1 s:

| Disk | Before | Steps of 128 runs | Steps of 128 pages | Also no reads in a step that reports |
|---|---|---|---|---|
| 20 MB/s | Over 5 s | 10.0 s | 4.5 s | 2.8 to 3.6 s, six seeds |
| 25 MB/s | 4.6 to 8.9 s | 8.8 s | 2.7 to 3.1 s, six seeds | 1.5 to 1.8 s, six seeds |
| 50 MB/s | 1.7 s | 2.4 s | 1.0 s | 0.9 s |

Steps of 128 runs split nothing, because the test's 1,000 adjacent pages are 125 runs. The wait still grows with the square of the disk's slowness.

On real processes, with development builds on a loaded machine, whose base commits differed by an hour's other fixes:

| Case | Before | After |
|---|---|---|
| Four replicas whose reads take 0.5 ms in turn, through a preloaded `pread`; 20,000 old ids a second of one bank. The others' maximum | 2.0; 1.9 s | 1.6; 1.3; 1.3 s |
| `COLD=1 old-ids 25000 30000`, the new transfers' p99 beside old ids, one run each | 75 ms | 68 ms |

The first version divided by a price of 0 if the helpers had ended all reads before a block's last step. That panicked real replicas, and no simulated one, which has no helpers.
