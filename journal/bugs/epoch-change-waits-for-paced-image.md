# A change of the replicas stopped commits until a paced image was written

**Found by** a tester of [the fix for slow images](no-checkpoint-stored-behind-slow-images.md), on real processes.

**How it showed.** Four replicas, 300,000 accounts, `image_record_count=256`, `state.image_bytes_per_second=2000000`, 4,000 transfers/s and one `admit-observer`.
Commits stopped for 10.3 s, and for 12.3 s in release 0.4. Frequent restarts also delayed the storing of checkpoints.

**Causes.** The next epoch waits until the sealed state is stored, which needs one of its two images.

- Writing was unpaced only while another image was queued. Without load none follows, so the image that the network waited for was paced.
- A writer finished its image even if no state could be stored with it. After a restart that was the stored state's newer image, many intervals behind the WAL.

**Fix.** Writing is also unpaced while the matched state has no image on disk, sealed or not. A writer is dropped if its image precedes the matched state's,
and either no unstored state lists it or the matched state is sealed. Dropping every such writer would store nothing while images take over two intervals.

**Result.** On a faster disk the first settings no longer showed the bug. With 1.5 million accounts and `checkpoint_operation_count=256`, the longest commit gap
in alternating runs was twice 30.5 s without the fix, which is when the runs ended, and 195 and 357 ms with it.

With restarts every 1.2 or 2 s on that disk, the stored checkpoint advanced equally with and without the fix (five runs each). So only the test shows a gain for restarts.

**Cost.** The image that a stored checkpoint waits for takes the whole disk. The unpaced write of one image still stops commits at such a change.

**Tests.** `write_the_first_image_of_the_last_certified_state_without_pacing` and `abandon_the_image_of_the_stored_state_after_a_restart_with_a_long_log` failed without the fix.
Their cluster has no epochs, so the seal's condition ran only on real processes.
