# Withheld votes and slow disks stopped commits for as long as they lasted

**Found by** running [the case of needless view changes](withheld-votes-hide-slow-disks.md) with slower disks.

**How it showed.** Two faulty followers withheld their votes while two honest ones took 1.5 s per sync. In 30 s the view changed 28 times, and nothing committed for 27 s. With syncs of 1 s the gap was 7 s.

**Cause.** The vote delay counted the liars' fast disks, and the back-off triples the margins but never more. The liars and the fast replicas formed a quorum for timeouts, so every view ended before the slow replicas could vote twice.

**Fix.** A view in which a voter's syncs exceed the vote delay by 450 ms counts like one that waits for fetches. After f+1 such views without a commit, each gets more time, and twice as much as the one before.
The longest gaps are now 4 s and 6 s, the latter four syncs. Honest leaders are still replaced.

**Cost.** A faulty follower can claim a slow disk. After f+1 views in a row have failed, which takes another fault too, a faulty leader then has 1.35 s more, or twice that if it follows another.

**Test.** `lengthen_the_views_while_withheld_votes_make_the_quorum_need_slow_disks` failed before.
