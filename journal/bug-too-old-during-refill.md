# A statement is `too_old` while the archives are refilled (open)

**Found by** an independent model tester, once, just after six replicas had lost `state` and kept their archives.

**Probable cause.** Segments that had expired but not yet moved were lost with `state`. A replica answers `too_old` for any expired record that it
lacks, whether it was pruned or is about to be refilled. One replica's answer reproduces in the harness; the tester's run was not repeated.

**No fix was tried.** Silence for every gap would be wrong: the SDK and the id index need that answer to name a gap that no replica can fill. The query stage would have to know
whether a peer holds the segment. Repeat the query once `archive status` passes.

**Test.** `answer_no_too_old_for_a_gap_that_can_be_refilled`, which is expected to fail.
