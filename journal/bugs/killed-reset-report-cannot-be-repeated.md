# A killed report of a damaged state could not be repeated

**Found by** an independent model tester, who killed `view-reset report` during its copy. Each repetition failed with "REPORT.state exists".

**Cause.** The unverified copy refused any existing directory, because an earlier copy or backup may have files that the replica has lost since.

**Fix.** The copy has the marker `unfinished` until its report exists, and the next `report` empties a directory with that marker. Any other content is still refused, now with the reason.

**Test.** `repeat_a_report_that_was_killed_while_it_copied_a_damaged_state`.

**Cost.** The repetition copies everything again.
