# A view reset omitted a state that the survivors held together

**Found by** an independent model tester of the operator's tools, by reading, and then reproduced.

**How it showed.** Two survivors each had another damaged segment. Both reports omitted their state, and the plan found none, or an older one without the saved transfers.

**Cause.** A report claimed a state whole or not at all.

**Fix.** A report also lists the hashes of its segment and image files, and its checkpoint even if files of it are damaged. The plan takes the newest state of which each file is intact in some report,
unless an intact state and the logs lead to the same block. A damaged `segment-roots` is completed from another report and from the files.
A plan that never loads would be [worse](reset-lossless-unverified-state.md), so each approver verifies its own files against that state, and `apply` refuses unless the approvers have all of them.
`apply` then writes that checkpoint and its roots on each replica.

**Why it loads.** A loading replica serves only what it has reached, which first seemed to allow a deadlock. But all have the same target, each takes its image first, and each verifies segments in ascending order
on both sides of the image. The lowest segment for which any replica waits is therefore reached by its holder. A read-ahead for blocked loads was written and removed as unnecessary.

**Cost.** The report format is version 3, and grows by about 70 bytes per segment. With a split state `approve` and `apply` each read the state once more. A segment that is damaged everywhere, in different pages, still needs a backup.

**Tests.** `plan_from_states_that_are_intact_only_together`, `resume_from_survivors_without_images_roots_or_a_checkpoint_file` and `refuse_a_plan_from_a_state_with_a_file_that_no_survivor_has`.
