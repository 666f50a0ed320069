# A future date in another column was paid now

**Found by** an independent model tester of the file formats.

**Symptom.** `Posting date` `01/02/2027` was paid on 8 January, even with `--date-order day-first`.

**Cause.** The check took the earlier of two readings, never saw the option, and knew only the formats of `created_at`.

**Fix.** A separate recognizer finds dates by shape, with two-digit years, month names, CJK units, other digits and surrounding
words. The stated order applies; without one, any future reading refuses. Under a name that says date, serial numbers and Unix
times count too.

**Cost.** A past date such as `07/01/2027` needs `--date-order` while its other reading is in the future.

**Test.** `find_future_date_in_any_notation`, `refuse_future_date_in_column_or_title`.
