# The last word of a column name disabled the checks of its values

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** `Released by branch` = `no`, `Employee` = `DO NOT PAY`, a future date under `Pay week` and the title `NOT FINAL - do not distribute` were paid.

**Cause.** A name that ended in a person, place or period exempted every value, and an editing word anywhere cancelled every negation.

**Fix.** A period name exempts only values that are periods. Name columns and labels are checked for flags, prohibitions and status
clauses. An editing word explains only the negation before it.

**Cost.** `Initials` = `N` in every row, and a future day under `Month`, refuse a file.

**Tests.** `refuse_term_under_name_of_person_or_period`, `refuse_future_date_in_column_named_like_period`.
