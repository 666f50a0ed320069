# The heaviest reader was charged for all banks' old reads

**Found by** a developer, in a restart of all replicas beside 50,000 old ids a second. It was a regression of the [limit on slow old reads](slow-old-reads-delay-all-banks.md).
The bank with half of those ids got a third of its rate until the others' load ended.

**Cause.** Its cost per operation was the time of all old reads over its own operations. The 1,799 small banks' time does not fall with its rate, so each
reduction raised the next cost. One period had 308 of its operations and under 1% of the reads, and a cost of 638 µs.

**Fix.** The limited banks are charged only their share of the time, by price. Together they still get at most half of execution's time.

**Result.** From a cold cache on a loaded machine, the new transfers' p99 fell from 1,348 to 695 ms, in one run each. A backlog can still exceed the
read budget: see [the decision](../decisions/old-reads.md#the-causes).

**Test.** `charge_a_limited_bank_none_of_the_time_of_unlimited_banks`, which measured 192 µs in place of 96 before the fix.
