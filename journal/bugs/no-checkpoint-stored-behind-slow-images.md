# No checkpoint was stored while images took longer than two intervals

**Found by** the simulator, at seed 465 of `small-limits` on a development build.

**Symptom.** Three ready replicas of four raised `checkpoint_not_stored`, and the fourth changed its target 651 times without getting an image.

**Cause.** A state lists its last two images, and only the newest matched state was stored. In that run an image had about 390 chunks, because
chunks shrink with segments, and each step of the recovery stage wrote one. Each replica cut about 170 images and finished 48 to 58. A finished image
was no longer in the matched state, so nothing was stored after 11.4 s, and the WAL was never truncated.

**Wrong guess.** The skipping of roots under 20 ms apart, which was new. The three replicas skipped no root in that run, and both tests fail without that change too.

**Fix.** A step writes all due chunks up to 1 MiB, which is one chunk of the default size. The last matched state that lists the image
in progress is kept, and stored when that image is finished.

**What remained,** until [a later fix](empty-replica-finds-no-image.md). Peers offer only their newest state. If every peer needs over two intervals for an image, no replica can load from an empty disk
until the load falls. By default two intervals are 34 million records. Two options were rejected without a measurement:

- Offering the stored state. The replay from it must reach the retention of the next target, which by then may have passed it.
- Holding checkpoints back until an image is written. A hung archive blocks the same thread, and would then stop the ledger.

**Tests.** `store_checkpoints_while_images_take_longer_than_two_intervals` and `transfer_from_peers_whose_images_have_many_small_chunks`
timed out without the fix. `transfer_from_peers_whose_images_take_longer_than_two_intervals` was an expected failure. The fix was not run on real processes.
