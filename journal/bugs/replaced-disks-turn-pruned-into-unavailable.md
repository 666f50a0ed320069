# After disk replacements, pruned history was `history_unavailable` for good

**Found by** an independent model tester.

**How it showed.** All operators pruned, and three of four replaced a disk. Feeds, repeats and look-ups in the pruned range were then 503 for good, without an alarm.
Before, they were 410, or 200 for the feed of a bank without an entry there.

**Cause.** A page that reaches a pruned segment is `too_old` only if the index of its span shows that it needs that segment. The replica merges that index from those of
16 segments, and a new disk never gets a pruned one. The same held for a span that was pruned before it was complete.

**Fix.** A page within one segment reads no span index, so it is now `too_old` without one. That covers repeats and look-ups.
`archive export` rebuilds each missing index of an expired span from verified segments of the archive and the store, with the replica's own code, and merges the higher levels.

**Rejected, not built.** `too_old` for every page would end the feed of a new member. Indexes as objects of the store could not be verified, so a wrong one would hide entries, and existing stores have none.

**Cost.** After a disk replacement the export reads the pruned segments twice. With `--follow` it indexes for about 60 s per pass, and until it has finished a feed across the rest stays `history_unavailable`.
Each pass lists the directories once more.

**Limits.** An index of an earlier format is not replaced. A span whose newest segments have not expired is indexed only once they have.

**Tests.** `skip_pruned_segments_after_five_disks_are_replaced`, which also compares the rebuilt index with the original, and `answer_too_old_for_a_repeat_of_a_pruned_transfer_without_a_span_index`.
