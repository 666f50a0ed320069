# A resumed observer reported `catching_up` for 10 s

**Found by** an independent model tester of the core. Release 0.4 has it too.

**How it showed.** After a pause of 3 s or more, an observer was current within a second, but not `ready` until 10 s after the pause.

**Cause.** After a pause the status is corrected until the replica has voted, and an observer never votes.

**Fix.** For an observer, the match of a further checkpoint ends the correction. Exempting observers would trust a certificate that has waited in a socket, because its age counts from its arrival.

**Test.** `report_a_resumed_observer_as_ready_once_it_has_matched_a_further_checkpoint` failed without the fix. The tester's script passed twice on real processes.
