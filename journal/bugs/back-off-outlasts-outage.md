# After an outage, one faulty leader stopped commits for up to 29 s

**Found by** an independent model testing release 0.4.

**How it showed.** Two replicas were down for 70 s, and a third signed timeouts but no votes. When the two returned, a leader that withheld its proposals stayed for 10 to 13 s.

**Cause.** Each three failed views doubled the timeouts, and only a commit reset them. Those views had failed for lack of a quorum, not of time.

**Fix.** When a peer can vote again, the views that failed throughout its absence no longer count. The same peer's next return counts only at twice that number of views, so a faulty one cannot keep the timeouts short. A cap within the 5 s was rejected, because a quorum that is slower than its measured delays would then never commit. If over f replicas stay connected and withhold their votes, and then resume without a restart, nothing marks the end of that outage, and the long timeout lasts for one more view.

**Test.** `replace_a_faulty_leader_at_once_after_an_outage_in_which_many_views_have_failed`, which reports `P5 CommitStall` without the fix, and `reach_the_longest_extension_although_two_peers_keep_leaving_and_returning`.
