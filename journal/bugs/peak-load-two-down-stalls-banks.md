# Banks waited at the peak rate with two replicas down (partly diagnosed)

**Found by** a chaos run of format version 2: a ten-minute outage, two more kills, and 6,300 resends and look-ups of old ids a second.

**How it showed.** Four banks waited 5.0 to 5.4 s. At 9792995, one run at full size had no violation and a longest bank stall of 1.2 s, but 135,429 calls got no definite answer.

**Cause.** The [shared read budget](recent-reads-stall-execution.md) of this version allowed 5,000 old reads a second. Beyond that the price rose until banks were throttled, with their new payments.
That is inferred from the rates; the run did not record the result codes. The original stall did not recur. By reading, execution waited once per block for its reads on the global pool, which has a low priority.

**Fix.** All banks share the rate of two, and a block's reads have eight threads of their own.

**Result.** At a seventh of the length, six runs answered every call within 0.4 s. In three alternating pairs, the p99 was 130 to 146 ms without the threads and 122 to 134 ms with them.
One run at full size, at ddaff09 on a quiet machine, answered all 57.4 million transfers without a violation. The p99 was 1,112 ms, the slowest call took 1,848 ms, and the longest bank stall was 639 ms.

**Cost.** Banks can make a replica read 82 MB/s instead of 41.

**Test.** `answer_every_old_read_of_banks_below_the_shared_rate`. The threads have none.
