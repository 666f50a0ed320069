# A new leader is replaced for slowness that has mostly ended (open)

**Found by** one of 7,000 fresh seeds.

**How it shows.** Packets were delayed by up to 800 ms for a second, and the view changed. The new leader's round trips were normal again, but two of its syncs took 78 and 95 ms. It was replaced 0.8 s into its view. Commits continued.

**Cause.** From the trace: a replica's slow time as a follower counts in full once it leads, and decays at half the rate at which it grew. One short stall then renews the complaint.

**Not tried.** A new leader could inherit at most half of the 700 ms. One that is still slow would then stay 350 ms longer, where a test now requires a complaint at once.

**Test.** `keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower` is expected to fail.
