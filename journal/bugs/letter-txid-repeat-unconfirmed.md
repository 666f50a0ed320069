# A repeat whose TxId has only letters did not get its outcome

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** A payment with the `TxId` `kQzXbTrWmPaLcVnD`, sent again under a later `CreDtTm`, was `PDNG` instead of `ACSC`.

**Cause.** Any text without a digit counted as a possible placeholder, and the `MsgId` was not compared.

**Fix.** An equal `MsgId` confirms the repeat, and text that changes from lower to upper case more than once is no word.

**Open.** A `TxId` of letters in one case, without a digit in `EndToEndId`, stays `PDNG` under another `MsgId` and date. `KEINE` has that
shape, and confirming it could hide an unpaid payment (`confirm_upper_case_transaction_id_in_another_message`). Judging a word by its vowels was
rejected: senders also write placeholders such as `NOTPRVD`, and a wrong `ACSC` is worse than a `PDNG`. So was judging it by its length: `NICHTANGEGEBEN` is longer than many ids.

No rule can close this. One sender repeats a payment whose id is `QZXBTRWM`; another writes that constant into every payment, and makes a second one with equal terms. Both submit the same bytes to
the same ledger state. `ACSC` is false for the second sender, `RJCT` for the first, and settling pays the first twice. Only `PDNG` is true for both. Nothing is paid, and the original message still gets its outcome.

**Test.** `confirm_repeat_whose_transaction_id_has_only_letters`.
