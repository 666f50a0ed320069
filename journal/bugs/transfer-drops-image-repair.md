# A state transfer dropped the pending repair of an image

Suspected by an independent model tester of the state, by reading, and then reproduced in the crate's tests.

**How it showed.** If the newer image awaited repair when a transfer began, the alarm cleared and the file stayed damaged. No scrubber read it again.

**Cause.** Only the repairs of segments outlived a load, and only the older image was adopted after it.

**Fix.** Every pending repair outlives a load, except that of an image which the load has verified or is about to write.

**Test.** `keep_pending_repairs_across_a_state_transfer`.
