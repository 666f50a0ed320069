# A row of 1970 left a whole file without markers

**Found by** an independent model tester of the [markers' dates](csv-late-markers-paid-twice.md). That fix caused it.

**Showed as.** With one row dated 1970-01-01, `Lodz-1` was paid after `Łódź-1`.

**Cause.** The markers got the date 0 and were `too_old`. A look-up takes 0 for an unknown date, so the search found that date acceptable and gave up.

**Fix.** A marker's date is at least 1 µs.

**Test.** `write_the_markers_of_a_file_with_a_row_of_1970`.
