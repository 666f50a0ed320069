# A test of `can-stop` that failed 5 times in 60

**How it showed.** `report_a_gap_until_a_store_or_a_peer_fills_it` failed one CI run. With 12 copies at once it failed 5 of 60 runs: `can-stop` answered no for replica 1, naming segment 15, 16 or 26.

**Cause.** The answer was right. Segments keep expiring for a moment after the load ends, and the test pruned six replicas in turn, so a segment could remain on the first of them alone while replica 0 lacked it.

**Fix.** The test prunes until all six have removed the same segments and report that. Its assertions are unchanged.
