# One stopped replica blocked the payments of a quiet bank

**Found by** an independent model tester of the clients.

**Showed as.** Four operators had pruned the segment of the bank's last write and a fifth was down. Every new payment was
`index_behind`, although the index was complete.

**Cause.** The comparison with the history read that last write from the archives, and tolerated `too_old` but not `HistoryUnavailable`.

**Fix.** The [anchor](id-index-after-reset.md) of a current index lies in the retention, so it needs no archive. A rebuild
treats both errors alike, and skips what is older than seven days.

**Test.** `pay_with_complete_index_while_archive_is_unavailable`, which failed before the fix.
