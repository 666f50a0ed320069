# The first pruning export moved the archive beneath an unmounted store

Found by an independent model testing release 0.4.

**How it showed.** It created the store on the disk beneath, pruned every segment and exited with 0.

**Cause.** The first export had no recorded id to compare, and created any missing directory.

**Fix.** A pruning export refuses an unrecorded location whose parent is missing, or that is in or below an empty directory without a mount. It also refuses a new store once another is recorded. An export without `--prune-above` is the explicit way to create such a store.

Refusing every store on the archive's device was rejected: it misses an archive on its own volume, and breaks the documented first export of a network on one disk. That fix still took any directory with a file in it for a right location, which an unmounted mount point with a stray file is not.

**Second fix.** The rule now needs evidence instead of a suspicion. The store already has its `cluster-id`; or it or its parent is a mounted volume; or the replica's data directory is below that parent, which no missing mount can then hide.
Reading `/etc/fstab` was rejected, because it misses manual mounts. Requiring an existing store always would refuse the documented first export of a network on one disk for no gain.
A mistyped last component in the very first export still creates a store there, but no later mount hides it. An export without `--prune-above` is the operator's word that the path is right: nothing on the machine can contradict it.

The same review had left objects that decay without a change of their metadata. An export now reads each object again every 90 days, a ninetieth of them each day, and replaces or reports a damaged one.

**Cost.** The first export of this release reads its whole store once.

**Tests.** `prune_nothing_into_an_unmounted_mount_point_with_other_files_at_the_first_export`, `prune_nothing_into_a_new_store_that_may_be_unmounted_or_mistyped`, `read_each_object_again_once_per_period_and_an_equal_share_each_day`.
