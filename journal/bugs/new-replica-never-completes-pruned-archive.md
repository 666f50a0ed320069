# In a network that prunes, a new replica never passed `archive status`

**Found by** an independent model tester.

**How it showed.** All operators pruned, and then replaced a voter or admitted an observer. Its `archive status` and every pass of its export failed, so the documented procedures could not finish.

**Cause.** Segments that all peers have pruned are gaps of the new replica until its own store has them. That is [intended](pruned-segments-block-retirement.md), but the procedures lacked the step, and the
message advised only `archive fetch`, which needs local space for the whole history.

**Fix.** The procedures, the help of `archive export` and the error of `archive status` name the step: copy a store, and export with `--prune-above`.
That export now also [rebuilds the span indexes](replaced-disks-turn-pruned-into-unavailable.md), without which the new voter would still have answered `history_unavailable`.

**Rejected, not built.** Counting a gap as pruned on the word of 2f+1 voters. `archive status` permits retiring the old replica, so after enough replacements no present operator's store would have the segment, and no alarm would say so.

**Cost.** The new operator's store needs the whole history, like every other.

**Test.** `complete_an_empty_archive_and_store_with_the_store_of_a_pruned_peer`.
