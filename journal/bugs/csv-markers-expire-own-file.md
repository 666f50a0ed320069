# A file's markers made its rows `too_old`

**Found by** an independent model tester of the [markers for diacritics](csv-id-without-diacritics-paid-twice.md).

**Symptom.** With 300 KB of retention, none of 3,000 rows `Łódź-N` could ever be paid.

**Cause.** The markers precede the payments and had their dates, so the first to expire raised the horizon to the rows' date.

**Fix.** They are dated a microsecond before the earliest row, and sent unordered, since a marker that orders requests has the present date.

**Rejected.** Writing all of them after the payments would leave the rows of an interrupted file without markers.

**Test.** `pay_file_whose_markers_have_expired`.
