# `12,50` paid 12.00, and a cut `1.250.000` paid 1.25

**Found by** the author's input trials, and confirmed by an independent model tester.

**Symptom.** An unquoted `12,50` before an omitted reference paid 12.00. A file that was cut inside `1.250.000`, or before the
sign of `12.50-`, paid what was left.

**Cause.** The reader took one of two valid readings, and took any amount with all its decimals for complete.

**Fix.** A row with two valid readings is refused. An amount that ends the file without a line break needs earlier rows with the
same decimal mark and the same text after the digits.

**Rejected.** Refusing every unterminated amount refused ordinary exports, many of which have no final line break. So a cut still
goes unnoticed in a last amount that is written unlike all the others.

**Cost.** A whole amount before a short numeric reference, as in `12,50`, needs decimals, quotes or `--decimal-separator point`. A
file of one row that ends in its amount needs a line break.

**Test.** `refuse_amount_that_an_unquoted_comma_may_split`, `refuse_amount_that_ends_the_file_without_line_break`.
