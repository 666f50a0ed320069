# A segment that was fetched back still counted as pruned

Found by an independent model tester of the operator's tools.

**How it showed.** After the store was lost and everything fetched back, a lost archive was neither refilled nor reported.

**Cause.** `pruned-segments` only grew.

**Fix.** `archive fetch`, each pass of the export and the replica's first listing remove the segments that have a file or are no longer expired. The replica's later listings do not, because an export records a segment just before it removes the file.

**Tests.** `refill_a_segment_that_was_pruned_and_fetched_back`.
