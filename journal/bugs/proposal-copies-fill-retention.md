# Every block copied all proposals once they filled the retention

**Found by** the random simulator: seed 93006971 at 16b1c0f.

**How it showed.** A replica never finished its state transfers. The history grew by about 4,500 records a second under about 60 requests a second.

**Cause.** The record of a proposal is copied whenever it would leave the state, and the copies counted towards `retention_bytes`. Once they exceeded it, each copy expired the previous ones and the banks' records, even in empty blocks.
That takes a small retention without a minimum age, as in test networks.

**Fix.** Under rules version 3 the operators' records do not count towards `retention_bytes`. The seed passes with the fix.

**Cost.** The state holds those records in addition to the retention.

**Test.** `append_nothing_in_empty_blocks_while_proposals_exceed_the_retention`.
