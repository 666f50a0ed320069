# An export pruned into the mount point of an unmounted store

**Found by** an independent model tester of the operator's tools. The [first fix](export-forgets-failed-copy.md) was incomplete.

**How it showed.** One export during an unmount copied the archive into the mount point. At the next unmount the export pruned 20 segments, of which 10 were then hidden beneath the mount.

**Cause.** A store counted as the right one if it listed any pruned segment. No test of its segments can work: the mount point may hold copies of all that were pruned since.

**Fix.** The first export to a location gives the store a random id, and records it in `state/export-stores`. An export that prunes checks it before it writes anything, and again before each deletion, because the store can vanish
during a pass. A location without a record is adopted only if it lists the oldest pruned segment.

**Cost.** One small read per pruned segment. Replacing a store at the same location needs the deletion of that file.

**Test.** `prune_nothing_into_a_mount_point_that_holds_copies_of_the_pruned_segments`.
