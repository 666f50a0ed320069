# A lossless reset ended a feed without entries

**Found by** an independent model tester of [the fix that caused it](feed-passes-reset-unchecked.md).

**Showed as** a false `InvalidCursor`, if the earlier leader's clock was 3 s fast and the bank had a transfer just before the feed's start.

**Cause.** The feed's start was the present block time less the client's elapsed time, and the two need not advance alike.

**Fix.** A feed queries the block time in the background when it starts. Only if that query fails, or is answered after a reset, does the estimate remain.

**Still open, and caused by this fix.** A record of the new history counts as older than the feed if the reset ends within the time by which block time was ahead at the feed's start.
The next tester showed it with 9 s. The fix stays, since five operators need longer than that, whereas the false error needs no fast reset. The expected failure is
`end_a_feed_without_entries_after_a_lossy_reset_although_block_time_lags`.

**Test.** `continue_a_feed_without_entries_after_a_lossless_reset_although_block_time_lags`. Its first version passed without the fix, because the mock named no reset.

**A wrong test.** `end_a_feed_before_its_first_page_of_a_replaced_history` failed in 21 of 48 runs on a busy host. The feed's own reads had added a record to the first history, and
the buffered empty page 14..15 counted as a page of the second. The test now fails on a page that reaches the end of the second history's block, as every advancing page of that history does.
