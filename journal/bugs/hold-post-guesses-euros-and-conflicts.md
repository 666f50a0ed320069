# Commands read an amount as euros if they found no hold or account

**Found by** an independent model tester, in a check of clients' records. `hold post --amount 10` of an unknown hold recorded 1,000 minor units, so the same write in yen through a gateway was `id_conflict`.

**Cause.** An [earlier fix](command-contract-deviations.md) sent the write in any currency, to make its rejection final. `transfer` and `hold create` did the same for an unknown debit account.

**Fix.** Without a currency they send nothing and exit with 1, so a retry loop still ends. They name `--currency`, which `hold post` now has too, and the result of an earlier write with that id.
No other command guesses: the remaining uses of EUR are directory look-ups that ignore it and generated test accounts, and a check without the ledger that only refuses.

**Test.** `guess_no_currency_of_an_unknown_hold_or_account`. `keep_rejection_final` and `reject_a_partial_posting_of_an_unknown_hold_for_good` now pass `--currency EUR`, which they had relied on the command to guess.

**Cost.** Such a command gets a final rejection only with `--currency`.
