# A view change takes over 5 s if it needs a very slow disk (open)

**Found by** an independent model review of the known limits.

**How it showed.** The leader and a follower fail while a third replica syncs slowly. Commits stopped once: for 4.2 s at 900 ms per sync, and for 6.6 s at 1.5 s. The next leader stays.

**Cause.** Every quorum needs the slow replica. It must finish the sync in progress, and then sync its timeout, its prepare and its commit vote. Each of those depends on a certificate that contains the one before.
It also synced its entry into the new view, which no signature waited for, and its prepare queued behind that.

**Partly fixed.** With slow syncs, a follower records the new view only with its next block or statement. After a crash in between it is back in the old view, in which it has timed out or has reported nothing, as after a crash during that sync.
The gaps are now 3.3 s and 5.1 s. At worst they are four whole syncs, which fit into 5 s below 1.2 s each.

**Tried.** Deferring every append without a signature by one sync time gave the same gaps. But where all disks are slow, it began just before the new leader's first proposal arrived, and 6 instead of 3 of 150 seeds needed over 5 s.

**Not tried.** The prepare and the commit vote could share a sync if the replica completed the others' 2f prepares with its own. The record stores that certificate, so the replica would have to sign before the sync and withhold the signature.
That gives up the rule that no signature exists before its record is durable, and would only move the limit from 1.2 s to 1.6 s.

**Tests.** `keep_the_next_leader_while_a_needed_replica_syncs_slowly` requires four syncs at most. `replace_the_leader_within_5_s_while_a_needed_sync_takes_1500_ms` is expected to fail.
