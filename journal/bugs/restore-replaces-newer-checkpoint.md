# A restore replaced a newer checkpoint with the same records

Found by an independent model tester of the operator's tools.

**How it showed.** A rehearsed restore on every replica of an idle network moved the checkpoint back. No replica had the blocks after it, and nothing committed again.

**Cause.** The check compared only the record count and the sealed segments. Empty blocks advance the checkpoint without a record. For the same reason `backup create` overwrote another cluster's backup of less than one segment.

**Fix.** Both commands verify the destination's certificate, compare the checkpoints' positions, and check that its open segment is a prefix of the source's.

**Tests.** `refuse_to_replace_a_newer_checkpoint_with_the_same_records`, `refuse_to_replace_the_small_backup_of_another_cluster`.
