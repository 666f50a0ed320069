# Markers under the present date made other files `too_old`

**Found by** an independent model tester of the [markers for expired files](csv-resubmission-adds-no-marker.md).

**Symptom.** A file with an expired row and an id such as `Müller-1` was submitted. One retention later, an unrelated, unsent file that was dated just before that submission was `too_old`.

**Cause.** The markers that followed the payments had the present date, and their expiry raised the horizon of the whole bank to it.

**Fix.** They have the date of their row, and `too_old` is ignored.

**Rejected.** Writing no markers after the payments would leave a new row without them whenever its file also has an expired row.

**Cost.** An expired row got no markers when it was submitted again. [A later fix](csv-late-markers-paid-twice.md) writes all markers before the payments.

**Test.** `pay_other_file_after_markers_of_an_appended_row_have_expired`.
