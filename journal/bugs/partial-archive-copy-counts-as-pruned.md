# The absent segments of an incompletely copied archive counted as pruned

Found by an independent model tester of the operator's tools.

**How it showed.** A copy of `data/archive` to a new disk ended halfway. The replica refilled nothing and raised no alarm, and
`archive status` succeeded, so the runbook let the operator erase the old disk. The same cut on seven disks lost 8,192 records.

**Cause.** Without an intact `pruned-segments`, a segment counted as pruned if the index of its span was present. That rule is
for directories of 0.1.0, which kept no list, but it applied to every new disk, and after a lost or damaged list.

**Fix.** The rule applies only if `identity` has version 1. The first process raises that version before it lists the archive, and
may be a restore, a view reset or a start that fails. So it first writes the marker `version-1`, which the replica removes once the
list exists. Removing the rule altogether would have made every upgraded replica refill what 0.1.0 had pruned.

**Cost.** After a lost list, or with a copy of a pruned archive, the replica refills pruned segments until the export has verified
their objects, as it does on an empty disk.

**Limits.** In a directory of version 1, an incomplete copy and pruning leave the same files. Nor can a list that an earlier release
has inferred wrongly be told from a right one. `archive export` reports such segments as absent from its store, and
`archive fetch --peers` brings them back.

**Tests.** `refill_a_partially_copied_archive_without_an_intact_pruned_list`. `refill_no_pruned_segment_whether_or_not_a_list_records_it`
imitated 0.1.0 only by deleting the list. It now also writes an `identity` of version 1, and keeps its assertions.
