# A view reset omits a state that the survivors could repair

Suspected by an independent model tester of the operator's tools, by reading, and then reproduced. It is still open.

**How it shows.** Two survivors each have another damaged segment. Both reports omit their state, and the plan finds none. With an older intact state, the plan starts from that, and needs `--accept-loss` unless the logs reach further.

**Cause.** A report claims a state whole or not at all.

**Considered.** Reports could list their damaged segments, and the plan accept a state whose gaps other reports cover. A loading replica serves only the segments that it has reached, though, and the covering replicas need not approve or start. A plan could then be called lossless and never load, which is [the worse bug](bug-reset-lossless-unverified-state.md).

**Remedy.** Running survivors repair each other without a quorum. `report` and the runbook now say so.

**Tests.** `plan_from_states_that_are_intact_only_together` is expected to fail. `keep_states_that_the_survivors_repair_before_their_reports` shows the remedy.
