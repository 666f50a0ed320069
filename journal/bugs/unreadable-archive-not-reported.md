# An archive without read permission was reported as complete

Found by an independent model tester of the state and its recovery.

**How it showed.** With all archived segments at mode 000, the replica raised no alarm and `archive status` passed.

**Cause.** The status counted names. The scrubber only logged an error that was neither damage nor absence.

**Fix.** After each listing the replica opens every segment, 64 per step. One that fails counts as missing, with the cause in the alarm, and is not replaced. The archive is not complete before the first such pass has ended.

**What failed.** Counting every file that was not found as unverified until the next listing made `archive status` fail in 42 of 92 calls beside a pruning export. Only the first pass counts them now (`stay_complete_while_an_export_prunes`).

**Cost.** At most 1,000 opens per second on average.

**Tests.** `report_an_unreadable_segment_without_replacing_it`.
