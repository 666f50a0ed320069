# A view reset started from a state that no approver held

Found by an independent model tester of the operator's tools.

**How it showed.** The only replica with the newest state reported but did not approve, and was emptied as the runbook says. All commands succeeded, nothing committed again, and the only copy of its transfers was gone.

**Cause.** The plan starts at the newest state of any report, and `apply` counted only signatures.

**Fix.** An approval's file says if its replica lacks that checkpoint, and `apply` needs one that does not. `plan` lists the holders.

**Rejected.** Requiring the very same stored checkpoint: replicas store theirs milliseconds apart, so an ordinary reset would depend on one of them. A state whose log reaches the checkpoint counts too.

**Tests.** `refuse_a_reset_whose_state_no_approver_holds`.
