# Flags, scales, dates and parties were still ignored

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** The `N` row of a column with `Y`, `N` and `n/a` was paid. So were files with `(mil EUR)`, `Einheit` = `TEUR` or `Paid on 5 Jan`.

**Cause.** One other value disabled the check of a column. Titles and columns had different checks, and a status had to be a whole value.

**Fix.** An ambiguous value passes only if its column has plain values of the same shape. Short values get the checks of titles.
An unknown word that forms a unit with a currency is a scale, an IBAN is known by its check digits, a status counts as a clause, and a
negated title is a status.

**Test.** `refuse_money_shape_among_other_values`.

**Limit.** A status or a direction in unknown words, such as `Incasso`, has the shape of any description and still passes.
