# The export trusted every name that its store listed

Found by an independent model tester of the operator's tools.

**How it showed.** A store truncated one upload. The first export failed and the next ones succeeded. After a disk replacement the segment was recorded as pruned and never refilled.

**Cause.** Only the run that uploaded or pruned an object read it.

**Fix.** `state/verified-objects` holds, per object, a hash of the metadata with which it was listed before it was read and verified. Any other object is read, and replaced or reported. A gap is recorded as pruned only after a read in the same pass. A copy that the export finds is synced before it prunes, and it prunes nothing into a store that lists none of the pruned segments. `archive fetch` removes a file that fails its read-back.

**Rejected.** Deleting the object after a failed read-back misses a kill before it, and needs the right to delete. Reading the whole store in each run takes days.

**Cost.** Each object is read once more, in the pass after its upload. The first export after the upgrade or a disk replacement reads the whole store. Decay that changes no metadata is found only by pruning, `audit --archive` or a deleted `verified-objects`.

**Tests.** `replace_or_report_a_damaged_object_of_the_store`, `prune_nothing_into_an_unmounted_store`, `sync_a_copy_that_the_store_already_has_before_pruning`.
