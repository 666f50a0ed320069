# `archive fetch` after a restore succeeded and left a gap

**Found by** an independent model tester of the operator's tools.

**Showed as.** After a long outage, a restore and a fetch from a complete store, one segment was missing once the replica had started.

**Cause.** The fetch skipped every expired segment with a file in `state`. The replica's earlier open segment was there, incomplete.

**Fix.** Such a file counts only if it matches the certified history, which costs one read of it.

**Test.** `fetch_an_expired_segment_that_is_incomplete_in_the_state_directory`.
