# `archive fetch --peers` brought back segments without their payment details

Found by an independent model testing release 0.4.

**How it showed.** The fetch and `archive status` succeeded while up to 57 of 94 details files were absent.

**Cause.** A fetch took details only from a store, and only those that it listed. The replica kept its verdict on the details of a pruned segment when that returned.

**Fix.** A fetch completes the details of every archived segment in its range from either source, fails for those that it cannot, and counts their size in its check of the free space. A returned segment's details have no verdict.

**Cost.** A fetch reads the local archive from `--from-segment` on. Peers of release 0.4 serve it no details; the running replica refills those.

**Tests.** `return_archived_payments_once_and_export_their_details`, `refill_the_details_of_a_pruned_segment_that_returns`.
