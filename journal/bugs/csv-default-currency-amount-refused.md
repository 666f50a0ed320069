# Amounts were refused in the currency of the debit account

**Found by** an independent model tester of the file formats.

**Symptom.** Without a currency column, `1.250` from a KWD account and `€12.50` from a EUR account were refused. The advice would
have paid 1,000 times the first.

**Cause.** The amount was parsed before its currency was known, with two decimals and no label.

**Fix.** The parsed amount keeps its label and the decimal places that its reading needs, and both are checked against the debit
account. `--dry-run` has no account, and still refuses a bare `1.250`. The message shows both readings.

**Test.** `read_amount_in_currency_of_debit_account`.
