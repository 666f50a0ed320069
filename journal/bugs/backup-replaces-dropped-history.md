# `backup create` deleted the only record of dropped transfers

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A backup held transfers that a lossy reset had dropped, all in its open segment. `backup create` into it was refused only until that segment left the retention. Then it succeeded and deleted them.
- **Cause.** The comparison skipped an open segment that had expired, because a copy does not overwrite it. But a backup then removes it.
- **Fix.** If a reset lies between the two checkpoints, `backup create` compares that segment with the archive's, and refuses if there is none. Without a reset, two certified checkpoints are on one history.
- **Cost.** A backup from before a lossless reset that is older than the retention needs its last segment in the archive, or another directory.
- **Test.** `replace_a_backup_from_before_a_reset_only_if_its_expired_records_were_kept`.
