# Ordinary names and codes refused a file

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** `Last name` = `Held`, `Province` = `ON`, `Month` = `1` and `Company: Dollar Tree` refused files that the last release paid.

**Cause.** Words with two meanings counted under any name, and one value sufficed.

**Fix.** They do not count in a column or after a label that names a person, a place or a period. Under an unknown name the other
values of the column decide.

**Rejected.** `Cancelled flight refund`, `Payroll Jan 27` and `VAT 19% refunds` stay refused: they have the shape of `Cancelled see email`,
`Payrun Jan 27` and `Less 2% discount`.

**Test.** `ignore_name_or_code_that_equals_a_money_term`.
