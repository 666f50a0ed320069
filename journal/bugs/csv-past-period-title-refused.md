# A title with a past period was refused as a future date

**Found by** an independent model tester of the file formats.

**Symptom.** `December 1-31, 2026` and, in January 2027, `Payroll Jan-27` refused the file. So did `Confidential - not for distribution`.

**Cause.** They were read as 1 December 2031 and as 27 January, and the negation as a status.

**Fix.** A range of days after a month is read as its first day. `Jan-27` is a month if that began in this or the previous year, unless it is in a date column or
follows a word such as `on` or `due`. `Feb-27` in January is in the future in both readings, and is still refused. `not for distribution` passes like `do not distribute`.

**Cost.** In January 2027, a bare `Jan-27` that means the 27th passes as a title or a note.

**Tests.** `distinguish_past_period_from_future_date`, `accept_title_that_restricts_distribution`.
