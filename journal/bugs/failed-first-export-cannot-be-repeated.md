# A first pruning export that had failed was refused at every repetition

**Found by** an independent model tester, on a full volume. The repetitions said that no volume was mounted.

**Cause.** The export created the store's directory, and failed before its `cluster-id`. An empty directory [may be an unmounted mount point](first-prune-into-unmounted-store.md). A kill had the same effect.

**Fix.** A replica's first pruning export writes `cluster-id` into a temporary directory, and renames that.

**Rejected.** Doing so for every new store: a mistyped or unmounted location would get the `cluster-id` that later counts as evidence.

**Test.** `repeat_a_first_pruning_export_that_has_failed_or_was_killed`.

**Cost.** A kill can leave a directory `.tmp-store-*` without segments beside the store.
