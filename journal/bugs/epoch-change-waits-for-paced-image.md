# A change of the replicas stops commits until a paced image is written

**Found by.** A tester of [the fix for slow images](no-checkpoint-stored-behind-slow-images.md), on real processes.

**How it shows.** Four replicas, 300,000 accounts, `image_record_count=256`, `state.image_bytes_per_second=2000000`, 4,000 transfers/s and one `admit-observer`.
Commits stop for 10.3 s, and for 12.3 s in release 0.4. With `image_record_count=65536` they stop for 70 ms.

**Cause,** by reading. The next epoch waits until the sealed state is stored, which needs one of its two images. Without load no further image is due, so `write_image_chunks` paces the one that the network waits for.

**Open,** without a test. The untried fix: do not pace while the matched state is sealed and has no image, and drop a writer whose image it does not list.
