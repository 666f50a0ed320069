# Two changes that were submitted together bypassed the check of the next voters

Found by an independent model testing release 0.4. Each left a quorum and both together did not, so commits stopped.

**Cause.** A change without `--epoch` was valid in any epoch, and the SDK sent the second one again in the next.

**Fix.** An approval signs the change with the epoch in which its voters were checked, so the existing rules reject it in any other. `submit` finds that epoch from the signatures. `propose` could not supply it, because it has no configuration. A rule that compares `created_at` with the start of the epoch was rejected: it depends on the proposer's clock, and would need rules 5.

**Test.** `enact_a_change_only_in_the_epoch_of_its_approvals`.

**Cost.** Release 0.4 cannot submit the new approvals of a change that names no epoch, and the approvals of the two releases do not combine. A full set from 0.4 still works, and is still unbound. An offline approver needs the present `epochs.json`.
