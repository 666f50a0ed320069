# Followers that withhold votes get honest leaders replaced (open)

**Found by** reading the leader monitor, after [wrong clocks](skewed-clocks-depose-leaders.md) had had the same effect.

**How it shows.** Two honest followers take 700 ms per sync. Two faulty ones report fast disks, cast no votes, and join every complaint. In the simulator the leader changed 16 times in 15 s.
Commits continued, with a longest gap of 2.8 s.

**Cause.** The vote delay is that of the 2f-th fastest ready peer, so it counts the liars' disks although the quorum needs the slow ones.

**Tried.** Counting only peers with a recent prepare vote keeps the leader in this case. It was not kept, because a follower cannot tell this case from another: a faulty leader withholds
its proposals from two fast honest replicas, and votes with an accomplice that reports syncs of 2.5 s. The limits then follow that report, and by calculation one such leader stops commits for 10 s.
Needless view changes are the smaller harm.

**Why no limit separates the two.** Take a fast honest follower. In the first case two fast peers complain and cast no vote, and two report slow syncs. In the second, the leader and one of the latter are faulty,
and the two fast peers are honest but get no proposal. The follower receives the same messages until the slow votes arrive, which takes up to four syncs, or never do. To keep the leader with syncs of 700 ms it must wait 2.8 s.
The accomplice can lead the next view, so the second case would then stop commits for over 5.6 s. With syncs above about 600 ms, keeping this leader and resuming within 5 s exclude each other.
With shorter ones, a longer limit for such views remains untried.

Slower disks [stopped commits altogether](withheld-votes-stop-commits.md), which is fixed.

**Test.** `keep_the_leader_while_withheld_votes_make_the_quorum_need_slow_disks` is expected to fail.

**Later,** with [one timeout](../decisions/relay-budget-and-one-timeout.md): Fixed for f slow followers, and open for fewer.
