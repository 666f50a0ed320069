# A leader that has just restarted is called slow

**Found by** seed 120009694, the only failure among the 10,000 from 120000000. It fails with the same trace before the changes of that time.

**Showed as.** Of four replicas, one restarts at 10.02 s and leads view 2 from 10.12 s. At 10.25 s two followers suspect it as slow, and view 3 follows. No other check fails.

**Cause.** Not established. By reading, the followers' slow time for that replica may stem from before its restart. There was no time for a fix.

**Test.** `keep_a_leader_that_has_just_restarted`, an expected failure.

**Fixed** by [one timeout](../decisions/relay-budget-and-one-timeout.md). A leader's slow time now starts from zero in its view. The seed's trace had changed by then, so only the unit test `keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower` shows the rule.
