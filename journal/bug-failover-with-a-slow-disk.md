# A view change takes over 5 s if it needs a very slow disk (open)

**Found by** an independent model review of the known limits.

**How it shows.** The leader and a follower fail while a third replica syncs slowly. Commits stop once: for 4.2 s at 900 ms per sync, and for 6.6 s at 1.5 s. The next leader stays.

**Cause.** Every quorum needs the slow replica. It must finish the sync in progress, and then sync its timeout, its prepare and its commit vote. Each of those depends on a certificate that contains the one before,
and a signature may leave only once it is durable. Four syncs of 1.5 s are 6 s, so the gap is within 10% of that limit, and no timer is involved.

**Not fixed.** Five seconds hold four syncs only below 1.25 s each. Fewer would mean releasing a vote before its record is durable, which a crash turns into two conflicting votes. A fast commit saves one, but needs six replicas.

**Tests.** `replace_the_leader_within_5_s_while_a_needed_sync_takes_900_ms` passes, and the one for 1,500 ms is expected to fail.
