# After a lossy view reset a surviving WAL was not truncated

**Found by** an independent model tester of the operator's tools.

**How it showed.** Four replicas kept their WAL through a reset from a backup. They then kept every new block, without an alarm, until their volumes were full and commits stopped.

**Cause.** Truncation stopped at the first append above the checkpoint's height, and the oldest append held dropped blocks far above the new chain.

**Fix.** Appends are also ordered by reset number. A block from before the durable checkpoint's reset is its ancestor or was dropped, so it is not needed. The numbers come from the blocks, so the format is unchanged.

**Test.** `truncate_the_dropped_blocks_of_a_surviving_wal_after_a_lossy_reset`.
