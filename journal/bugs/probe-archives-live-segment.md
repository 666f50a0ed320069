# A transfer on a short volume archived a segment of the stored state

**Found by** reading [an earlier fix](transfer-removes-checkpoint-blocks-prune.md), and reproduced on simulated disks.

**How it showed.** The stored state was kept, but the archive had a hard link to one of its segments. No loss was shown.

**Cause.** The test of whether expiry frees space really archived a segment, and first removed any copy that the archive had.

**Fix.** It makes a link under a temporary name, and removes it.

**Test.** `keep_the_stored_state_if_its_expiry_frees_too_little`.
