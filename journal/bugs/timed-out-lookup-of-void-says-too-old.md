# A timeout turned the look-up of a recorded void into `too_old`

**Found by.** A tester's check of its record, on real processes.

**How it showed.** While two of four replicas were paused, look-ups and repeats of an `unknown_hold` were 410 instead of 504, on which a caller stops.

**Cause.** The search of the id index for the hold returned "not proven" for every error.

**Fix.** It returns its error, and `too_old` only if the ledger has said so.

**Test.** `report_the_failure_of_the_search_for_an_unknown_hold`, with a gap in the archives as the error.
