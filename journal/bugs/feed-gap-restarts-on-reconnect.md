# A feed with a backlog stalled on a slow link

**Found by** an independent model tester of the SDK, who reviewed the [second fix for feeds after a reset](open-feed-skips-after-reset.md). That fix caused it.

**Showed as.** At 2 Mbit/s or less, a feed that was opened at an old cursor made no progress.

**Cause.** After every reconnection the feed discarded the page that it had just read, and its reader with the adapted window. A saturated link causes reconnections, so no round survived.

**Fix.** The page is returned, and compared with the history like the page before it. Only pages that are still buffered are read again, and the window stays.

**Cost.** A reconnection during a gap starts two comparisons instead of one.

**Test.** `read_a_gap_although_the_client_reconnects_before_each_page`, with mock replicas. Without the fix it returned no page in 60 s. The tester's script was lost and was not run again.
