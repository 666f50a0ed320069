# Two wrong clocks made the cluster replace honest leaders

**Found by** an independent model tester of the cluster under faults.

**How it showed.** Two replicas had syncs of 380 ms, and two others clocks that were 60 s ahead. The view changed six or seven times in 30 s.

**Cause.** A replica with a wrong clock refuses every proposal, but counted in the vote delay. That delay was then the fast disks', while every quorum needed the slow ones.

**Fix.** A peer whose heartbeat shows a clock over 10 s from the median counts neither in the vote delay nor in the timers' quorum.

**Rejected.** Leaving out every impaired peer, or ranking peers by their recent votes: a faulty leader can starve honest followers, and a liar's claimed delay would then set every deadline.
So a liar that claims a fast disk and casts no vote can still cause view changes until the back-off begins.

**Cost.** None.

**Test.** `keep_the_leader_while_wrong_clocks_make_the_quorum_need_slow_disks`.
