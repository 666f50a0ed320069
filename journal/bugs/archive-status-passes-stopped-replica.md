# With `archive = "discard"`, `archive status` succeeded for a stopped replica

Found by an independent model testing release 0.4.

**How it showed.** It exited with 0 for a replica without a data directory.

**Cause.** That policy had a branch of its own, in which an absent status counted as complete.

**Fix.** The branch is gone. [One verdict](../decisions/segment-verdicts.md) serves both policies, and needs a current status.

**Tests.** `require_a_current_status_of_a_replica_without_an_archive`.
