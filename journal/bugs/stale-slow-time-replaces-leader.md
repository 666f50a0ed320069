# A leader was replaced for slowness that had ended

**Found by** the random simulator: seeds 92003574 and 93002351 at 16b1c0f, and 94001769, 94002359 and 94003842 at aa3366e.

**How it showed.** An honest leader was replaced as slow within 1.4 s after all faults had ended, mostly upon a stall of about 100 ms. Commits continued.

**Causes and fixes.** Slow time outlasted its cause in three ways.

| Cause | Fix |
|---|---|
| In a commit gap all requests are overdue, even if a paused follower causes it. That counted against the leader | Once the gap exceeds the progress timeout, which has its own complaint, its slow time is discarded, unless the leader's round trip or sync is slow |
| Slow time grew to 1.4 s, and stayed above the limit for 1.4 s more | The excess over 700 ms ends with the complaint |
| A follower's slow time counted in full once it led | One that no longer looks slow inherits at most 350 ms |

**Tried.** The second fix, with slow time only frozen in a commit gap, passed neither of the first two seeds.
A first version of the three fixes was committed and reverted: with four replicas, a leader that was cut off from the banks stayed (`replace_the_leader_only_after_a_lasting_cut_from_the_banks`).
The trace showed a pause of 600 ms between overdue requests. The second fix then cut 800 ms of slow time to 512, although 325 ms of it were unconfirmed and no complaint had begun. Its limit now includes the unconfirmed time, like that of the complaint.

**What remains.** Overdue requests less than 350 ms apart count as one delay, so a series of short stalls can count as continuous. Seed 93002351 still fails at 16b1c0f with the fixes, 0.5 s later, and its trace shows that pattern. Ignoring those that coincide with a slow round trip would let a faulty leader hide that it ignores banks.

**Cost.** A new leader that is slow only intermittently can stay 350 ms longer.

**Tests.** `end_the_complaint_soon_after_one_commit_gap`, `keep_a_leader_that_stalls_briefly_after_a_complaint_has_ended`, `keep_a_new_leader_that_stalls_just_after_it_has_recovered` and `keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower`.
