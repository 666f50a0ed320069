# `顧客ID` was read as `id`

**Found by** an independent model tester of the file formats.

**Symptom.** A second payment to one customer counted as a repeat, with exit code 0. Beside `id` the column was a duplicate.

**Cause.** Names were compared after dropping their non-ASCII letters.

**Fix.** All letters are compared. If such a name is the only candidate for a column, the file is refused with both names: earlier
releases read it as that column, so ignoring it would change a paid reference.

**Test.** `match_every_letter_of_column_name`.
