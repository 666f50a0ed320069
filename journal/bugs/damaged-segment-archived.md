# A segment that expired before its repair was archived as intact

Found by an independent model tester of the state and its recovery, by reading.

**How it showed.** In a test whose peers refuse the repair, the damaged file reached the archive under its final name and counted as held.

**Cause.** Expiry reads only a segment without an index in memory, and repair forgot a file that had left the retention. A state transfer forgot all pending repairs.

**Fix.** Repair drops the index of such a segment, so expiry reads it and archives it as `.partial`, which is refilled. Pending repairs of segments outlive a transfer.

**Tests.** `refill_a_segment_that_expired_before_its_repair`.
