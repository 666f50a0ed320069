# After a reset, a lagging replica that had not approved never caught up

**Found by** an independent model tester of the operator's tools.

**How it showed.** One replica was stopped 5 s before three disks were lost. After a lossless reset, it and four approvers were all `ready`, but nothing committed until a fifth approver started.

**Cause.** A replica adopts a peer's certificate from before a reset only if its block is a known ancestor of the reset's block, and it learned those ancestors only from its WAL.
One that had not approved knew none, so it started no state transfer. Its peers had no blocks before their checkpoint, and a certificate of the reset needed its vote.

**Fix.** A replica that starts a view already fetches the headers below the high certificate. They now extend the known ancestors. Each is found by the digest in its child, so no peer is trusted.
On real processes the tester's script stalled before the fix, and committed in two of two runs with it.

**Rejected on paper.** Adopting a certificate that f+1 peers show: f faulty ones and an honest one with the dropped history could show a dropped one.

**Cost.** 40 bytes and a map entry per such header, until the next restart.

**Test.** `commit_after_a_reset_with_a_lagging_replica_that_did_not_approve` failed without the fix.
