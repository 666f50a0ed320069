# One expired row deferred all markers of a file

**Found by** an independent model tester of the [markers for diacritics](csv-id-without-diacritics-paid-twice.md).

**Symptom.** A cumulative file had one expired row and 20,000 new rows `Łódź-N`. `submit` was killed after the first payments, and the file was submitted again with `Lodz-N`: 281.82 was paid for 200.00.

**Cause.** All markers were dated before the file's earliest row. If that date was `too_old`, they were written only after the last payment.

**Fix.** Every marker precedes the first payment. One that is `too_old` is written again under the earliest date that the ledger accepts, which look-ups of an unused id find.
Its expiry raises the horizon by 1 µs. If the horizon rises during the search, the retries add 1 s, 16 s and 256 s, and the last has the present date.
The first date is now 1 ms before the earliest row instead of 1 µs, so that a later marker does not get the date of an unsent row.

**Rejected.** Dating the markers before the earliest row that is not `too_old` would leave expired rows without markers, and does not work for an expired ISO 20022 message.

**Cost.** A file with an expired row sends its markers twice, and up to six requests for the search. An unsent payment that is dated exactly 1 µs after the horizon is `too_old` once such a marker has expired.

**Tests.** `write_markers_before_the_payments_of_a_file_with_an_expired_row`, `add_markers_when_an_expired_row_is_submitted_again`.
