# A leader that had started with a slow clock made holds expire early

**Found by** an independent model tester of the core.

**How it showed.** A replica restarted with its clock an hour slow, and became the leader. Block time ran at half speed for 20 s, and jumped 10 s when the followers replaced it. A 10 s hold was gone after 2.5 s.

**Cause.** A replica that starts trusts its wall clock. As a leader it took the calendar time from the quorum's clocks, but the block time from its own settled clock.

**Fix.** A leader takes the settled clock that q replicas have reached if that is later than its own. Those include f+1 honest replicas, and the calendar time still bounds the result. The voters' checks are unchanged.
On real processes, one of 15 holds expired early before the fix, and none of 16 with it.

**Cost.** Such a leader now stays, like one whose clock steps while it runs. It still reports `clock_skewed` and raises `clock_offset`.

**What remains.** A faulty leader can still use the 10 s that voters allow, and so can one whose clock is fast by less than that.

**Test.** `keep_block_time_under_a_leader_that_has_started_with_a_wrong_clock`. Without the fix, block time was 6 s behind after 12 s.
