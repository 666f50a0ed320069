# A search marker hid a row that `archive fetch` had restored

**Found by** an independent test of the search markers, on real processes.

**How it showed.** Release 0.4 paid `Kraków-1`, and the replicas pruned it. A plain file was submitted, and the segments were fetched back. `Krakow-1` was then paid again.

**Cause.** The plain file recorded its search up to the newest record, although it had not read the pruned ones. Before the markers of blocks, any visible row of 0.4 had prevented that record, so this half was a regression.

**Fix.** A search that has found a row of 0.4 and skipped unsearched records is not recorded.

**Open.** If all rows of 0.4 are pruned, the search is still recorded, as before. Otherwise every file on a network that prunes or discards within seven days would read all unpruned writes, and a busy bank's would be refused.

**Tests.** `refuse_a_conversion_of_a_restored_row_of_release_0_4`, and the expected failure `find_the_only_row_of_release_0_4_if_it_was_pruned_during_a_search`.
The first version of the former passed without the fix, because it pruned all its writes and so short a search is never recorded. The present one fails without it.

The same tester showed that `AUG7` is still paid again as `7-août`, which the expected failure for translated months now has.
