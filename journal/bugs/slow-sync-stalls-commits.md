# Commits stopped for 25 s when the quorum needed a slow disk

**Found by** an independent model tester that checked the known limits.

**How it showed.** With two replicas down and syncs of 1.5 s on a third, commits stopped for 24 to 26 s. In the simulator, syncs of 700 ms sufficed for 5.6 s.

**Cause.** A view without commits ended after 1.8 s whatever the vote delay, and that delay was capped at 1 s. So honest leaders were replaced until the back-off began, and each view change cost more slow syncs.
The commit itself took up to four syncs, because the WAL began another sync before the commit vote could join it.

**Fix.** The limit is never less than three round trips and four syncs of the quorum, and the vote delay may reach 2.5 s. While syncs take 100 ms or more, an append waits for the previous sync, so a commit takes three.

**Cost.** A faulty leader keeps its view longer once an honest replica's syncs exceed 450 ms. If the leader is among the two that fail, the view change adds up to three syncs, so syncs of 1.5 s still exceed 5 s once.

**Tests.** `keep_the_leader_while_two_replicas_are_down_and_a_third_syncs_slowly` and `keep_the_next_leader_while_a_needed_replica_syncs_slowly`.
