# Beyond 1,024 ranges, a replica's older segments counted as pruned

**Found by** reading.

**Cause.** A status lists only the newest 1,024 ranges, and an expired segment in neither list counted as pruned. So a staying voter with more gaps counted as a holder of its oldest ones,
and a leaving one with more stored ranges as having none of its oldest. `can-stop` and a change of the replicas could pass the last holder.

**Fix.** A segment before a full list has the verdict `Unknown`, unless it is listed as verified.

**Test.** `count_no_segment_before_a_truncated_list_as_pruned`. It was not run on real processes.

**Cost.** Such a replica counts as no holder of its older segments until it has fewer ranges.
