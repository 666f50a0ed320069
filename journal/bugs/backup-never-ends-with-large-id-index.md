# A backup never finished if the id index took longer than an image lives

**Found by** an independent model testing release 0.4.

**How it showed.** With 2,000 partitions and an image every 4 s, every `backup create` failed with a missing image.

**Cause.** Each attempt copied or verified the whole index before it opened the image. The audit had the same order.

**Fix.** A backup copies the image, the partitions that it lacks, and the segments, and only then verifies the partitions that it had, which needs no source. An attempt that finds a partition dropped still copies the others, so the next has only the changes left. The audit verifies the index last.

**Test.** `read_the_short_lived_files_first_in_a_backup_and_an_audit` in `crates/node/state/tests/recovery/ids.rs`.
