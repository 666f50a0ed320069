# Retried markers made their own file `too_old`

**Found by** an independent model tester of the [markers' dates](csv-late-markers-paid-twice.md). That fix caused it.

**Showed as.** With a retention of 1 MB, all 20,000 rows `Łódź-N` were `too_old`.

**Cause.** The first markers expired while the others were written. Each retry added a longer margin, so markers were dated after the rows, and expired too.

**Fix.** The margin grows only after a retry that has written nothing.

**Test.** `pay_file_whose_markers_expire_during_its_submission`.
