# Submitting an expired file again added no markers

**Found by** an independent model tester of the [markers for diacritics](csv-id-without-diacritics-paid-twice.md).

**Symptom.** An earlier release paid `Łódź-1`. After its record had expired, the file was submitted again without a warning, and `Lodz-1` was still paid.

**Cause.** The markers had the row's date and were `too_old`, which was ignored.

**Failed attempt.** The markers were written after the payments, under the present date. Their expiry [made other files `too_old`](csv-present-markers-expire-other-files.md), so this was undone.

**Fix.** They have [the earliest date that the ledger accepts](csv-late-markers-paid-twice.md), so their expiry raises the horizon by 1 µs.

**Test.** `add_markers_when_an_expired_row_is_submitted_again`.
