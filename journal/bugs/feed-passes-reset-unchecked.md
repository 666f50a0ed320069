# An open feed skipped transfers after a lossy view reset

**Found by** an independent model tester of the operator's tools, as a suspicion. It was then reproduced.

**Showed as.** Two `feed --follow` processes stayed open across a reset that dropped ten transfers. The new history had four transfers in their place. One feed printed a later transfer
before it failed, and had by then advanced its cursor. The other had printed no event before the reset. It skipped the four transfers and never failed.

| Cause | Fix |
|---|---|
| A reconnection was the only sign of a reset. Every outage has one, so the [comparison](open-feed-skips-after-reset.md) ran in the background while pages were returned | Every reply to a query names its reset number, as live pages already did, and replies match only with the same one. When the number rises, the feed discards what it has buffered and finishes the comparison before its next page. The count of reconnections is gone |
| A feed without an entry compared only the range from its own start | It also fails if an entry before its start is newer than the feed |

An `InvalidCursor` for a cursor beyond the history is now permanent too. Before, a retry succeeded once the history had grown.

**Rejected.** Ending every feed without an entry at a reset: most resets lose nothing. An earlier entry rejected a view in replies to queries because of clients of version 2. Those ignore it in a query, and otherwise keep only the highest view.

**Cost.** After a reset, a feed waits for two or more queries. After other outages it saves one.

**Limits, by reading.** The age of a feed without an entry is converted to block time. An entry that an isolated leader proposed before the feed was opened, and that only the reset commits, counts as older than the feed.
Clock skew between two leaders can end such a feed needlessly. A second reset under a used number, which the runbook forbids, is not noticed.

**Still open.** A feed that is opened after the reset, at a cursor of the dropped history, skips transfers without an error. That number is also a valid cursor of the new history, so no replica can tell.
Putting the reset number into the cursor's high bits fails twice: released clients compute cursors as `record_index + 1`, and the state does not record at which index a reset happened, so lossless resets would refuse every cursor.
The expected failure is `refuse_a_stored_cursor_of_a_dropped_history`.

**Tests.** `end_a_feed_before_its_first_page_of_a_replaced_history` and `end_a_feed_without_entries_whose_start_a_reset_has_dropped`, on replica processes, and `match_only_replies_that_name_the_same_reset`.
