# An unquoted thousands separator paid 1.00

**Found by** an independent model tester of the file formats.

**Symptom.** `€1,250.50` in a row that omits its reference paid 1.00, and `1,250.50` in `accounts.csv` opened an account with
1.00.

**Cause.** The check matched two fixed patterns against the raw text of the column `amount` only.

**Fix.** For every amount column, the reader joins the value with the following fields. It refuses the row if the amount parser
accepts the result and the later columns still have values of their kind.

**Test.** `refuse_amount_that_an_unquoted_comma_may_split`, `refuse_balance_or_limit_that_an_unquoted_comma_may_split`.
