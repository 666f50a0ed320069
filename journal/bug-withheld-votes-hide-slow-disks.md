# Followers that withhold votes get honest leaders replaced (open)

**Found by** reading the leader monitor, after [wrong clocks](bug-skewed-clocks-depose-leaders.md) had had the same effect.

**How it shows.** Two honest followers take 700 ms per sync. Two faulty ones report fast disks, cast no votes, and join every complaint. In the simulator the leader changed 16 times in 15 s.
Commits continued, with a longest gap of 2.8 s.

**Cause.** The vote delay is that of the 2f-th fastest ready peer, so it counts the liars' disks although the quorum needs the slow ones.

**Tried.** Counting only peers with a recent prepare vote keeps the leader in this case. It was not kept, because a follower cannot tell this case from another: a faulty leader withholds
its proposals from two fast honest replicas, and votes with an accomplice that reports syncs of 2.5 s. The limits then follow that report, and by calculation one such leader stops commits for 10 s.
Needless view changes are the smaller harm. Using the longer delay only up to the limit of 1.8 s would be safe, and has not been tried.

**Test.** `keep_the_leader_while_withheld_votes_make_the_quorum_need_slow_disks` is expected to fail.
