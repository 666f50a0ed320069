# A feed reported a version mismatch after a lossy reset

**Found by** an independent model tester of the SDK.

**Showed as.** A feed that was reading missed records got `MalformedReply` instead of `InvalidCursor` while the history after the reset was shorter than its gap.

**Cause.** Replicas limit a range to their history. The page reader took the resulting empty page for a reply to another query.

**Fix.** The page reader returns `InvalidCursor` for such a page, also for statements and the id index. A feed keeps that error, so it does not continue once the history has grown.

**Test.** `end_a_feed_whose_gap_is_beyond_the_history_after_a_reset`, on replica processes, which failed with `MalformedReply` without the fix. The tester's script was lost and was not run again.
