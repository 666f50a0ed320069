# A resumed observer reported `catching_up` for 10 s

**Found by** an independent model tester of the core. Release 0.4 has it too.

**How it showed.** After a pause of 3 s or more, an observer was current within a second, but not `ready` until 10 s after the pause.

**Cause.** After a pause the status is corrected until the replica has voted, and an observer never votes.

**First fix.** The match of a further checkpoint ended an observer's correction, because a certificate's age counted from its arrival. A review found that two certificates
that had waited in sockets satisfy that too, so the observer could be `ready` while it was a whole pause behind. A test of the stage confirmed the wrong age; it was not shown on real processes.

**Fix.** The age counts from the sending of the poll, whose id carries that time. So an observer needs no correction. The newest answered poll counts, or a faulty voter that is first with each certificate could date them all back.

**Cost.** The round trip of a poll counts toward the 5 s.

**Tests.** `count_a_pause_toward_the_age_of_a_queued_certificate` failed without the fix. `keep_the_phase_of_a_resumed_observer` replaces
`report_a_resumed_observer_as_ready_once_it_has_matched_a_further_checkpoint`, which tested the first fix. The tester's script passed on real processes.
