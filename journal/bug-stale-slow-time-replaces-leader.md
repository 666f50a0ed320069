# A new leader is replaced for slowness that has mostly ended (open)

**Found by** 5 of 12,000 fresh seeds: 92003574 and 93002351 at 16b1c0f, and 94001769, 94002359 and 94003842 at aa3366e.

**How it shows.** Packets were delayed by up to 800 ms for a second, and the view changed. The new leader's round trips were normal again, but two of its syncs took 78 and 95 ms. It was replaced 0.8 s into its view. Commits continued.

**Cause.** From the trace: a replica's slow time as a follower counts in full once it leads, and decays at half the rate at which it grew. One short stall then renews the complaint.

**Tried and reverted,** in the commit "Revert the limits on stale slow time". It discarded the slow time of a commit gap, dropped the excess over 700 ms when a complaint ended, and let a new leader inherit at most 350 ms.
Four of the five seeds then passed, and one of 9,000 fresh ones failed (95000519). But with four replicas a leader that was cut off from the banks stayed, which is worse
(`replace_the_leader_only_after_a_lasting_cut_from_the_banks`). The suspects are the second change, and that discarding a gap also cleared the delayed banks. In 93002351, stalls under 350 ms apart count as one.

Seed 73 of `default-limits` also replaced an honest leader at 5e97bc6. It was not diagnosed.

**Test.** `keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower` is expected to fail.
