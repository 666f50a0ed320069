# A view reset refused the second approval that `apply` asked for

**Found by.** A tester, on real processes.

**How it showed.** All voters approved before the `REPORT.state` of a retired replica had arrived. Each second `approve` failed with "the state has changed since its report".

**Cause.** The first `approve` withdraws a state of an earlier epoch, and the second took that for a change.

**Fix.** `approve` accepts the withdrawn checkpoint of an earlier epoch if it is the reported one. The withdrawal stays, because a checkpoint file that is ahead of the plan's would block the installation of that.

**Test.** `processes/epochs/resets.rs`: `approve_again_once_the_state_of_a_retired_replica_has_arrived`.
