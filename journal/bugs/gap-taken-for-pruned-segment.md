# A gap in a pruned history hid rows of 0.4

**Found by.** A tester, by reading. A test on real processes then paid `Krakow-1` after `Kraków-1`.

**Cause.** A page reports a pruned segment as `history_unavailable` until its span has an index, so the search took every such answer for pruning. It then recorded the range as searched.

**Fix.** The search asks for a receipt in the segment, which is `too_old` only if that is pruned or discarded. Any other gap stops the file, and no search is recorded.

**Cost.** One query. By reading, it lasts until the timeout while a replica is down, because a receipt waits for every replica.

**Open.** Such a gap also stops honest files with plain ids. Passing them would pay a converted row of 0.4 twice, and the ledger has nothing else of that row.

**Test.** `refuse_a_conversion_of_a_row_of_release_0_4_in_a_gap_after_the_pruned_segments`.
