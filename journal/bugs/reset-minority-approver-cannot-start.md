# A replica that had approved another plan could not start

Found by an independent model tester of the operator's tools.

**How it showed.** It could neither approve nor apply the plan of the other six, and refused to run.

**Cause.** `apply` accepted only a certificate for the replica's own block.

**Fix.** It also accepts one of the same or a later reset. The replica then enters the view as it would on a peer's proof: its fence and its certificates stay, because it has not approved that plan. Approvals of an earlier reset no longer succeed while a later approval is pending.

**Tests.** `admit_a_replica_that_has_approved_another_plan`.
