# A second reset from one backup reused the number of the first

**Showed as.** All data directories were lost twice, and both resets started from the same backup. Both plans had the same number and fingerprint.
A cursor from after the first reset was accepted after the second, and `feed` printed 0 of 10 new transfers without an error.

**Cause.** The next number came only from certificates in the data directories. The runbook asked the operators to remember the rest.

**Fix.** `apply` saves the number beside the consensus key, and reports carry it. The plan exceeds the number that f+1 reports state. If fewer state a higher one,
it asks for `--reset-number`, so one faulty report can neither use up the numbers nor pick a label that an old cursor has.

| Rejected | Why |
|---|---|
| Saving it in `approve` | Built first. An abandoned approval then blocked the next plan, and `admit_a_replica_that_has_approved_another_plan` failed |
| A number from the clock or the reports' nonces | Needs no file, but a cursor has only 89 labels, so one such reset in 89 would collide |

If every copy of the file is lost too, the operators still have to pass the number.

**Test.** `refuse_a_cursor_of_an_earlier_reset_from_the_same_backup`.
