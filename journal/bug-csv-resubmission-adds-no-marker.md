# Submitting an expired file again added no markers

**Found by** an independent model tester of the [markers for diacritics](bug-csv-id-without-diacritics-paid-twice.md).

**Symptom.** An earlier release paid `Łódź-1`. After its record had expired, the file was submitted again without a warning, and `Lodz-1` was still paid.

**Cause.** The markers had the row's date and were `too_old`, which was ignored.

**Fix.** After a `too_old`, the markers of the answered rows are written after the payments, under the present date. If that fails, `submit` warns.

**Cost.** When those markers expire, the horizon rises to the time of that submission.

**Test.** `add_markers_when_an_expired_row_is_submitted_again`.
