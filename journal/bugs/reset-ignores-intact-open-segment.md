# A view reset ignored the open segment of a replica without a checkpoint file

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The only intact open segment was on a replica with a damaged `checkpoint`. The plan started from an old backup and needed `--accept-loss`.
- **Cause.** A report verified the open segment only against the replica's own certificate. Its root depends on the record count, which the replica cannot know for another's certificate.
- **Fix.** A report that cannot verify its open segment has the hash of each record in its last two segment files. The plan computes the root for any record count from them.
- **Rejected.** One root of the whole file matches only if no record follows the checkpoint. An unverified record count would allow plans that `apply` refuses.
- **Cost.** Such a report grows by 32 bytes per record of those files.
- **Test.** `resume_with_the_open_segment_of_a_survivor_without_a_checkpoint_file`.
