# A partly simplified id was paid again

**Found by** an independent model tester of the [markers for diacritics](csv-id-without-diacritics-paid-twice.md).

**Symptom.** `Dvořák-1` was paid, and paid again as `Dvoák-1` after a conversion to windows-1252. So were `São-nº4` as `Sao-no4`, `Mueller-Café-5` as `Müller-Café-5`, and `ÖBB-Übertrag-6` as `OEBB-Uebertrag-6`.

**Cause.** Each simplification applied to all letters or to none, and a row looked up only the marker of its spelling without diacritics.

**Fix.** The spellings include what ASCII, ISO 8859-1 and each of the 26 common code pages retain of an id's Latin letters and symbols, the simplifications of its compatibility form,
and digraphs whose case follows the next letter. A row also looks up the markers of its own spelling and of that with digraphs.

**Rejected.** One marker without any non-ASCII character, which every id looks up, would refuse `Möller-1` after `Müller-1`, and `pay-Петров` after `pay-Иванов`.

**Cost.** A marker and a look-up for each further distinct spelling: five instead of three for `Łódź-1`. Up to two more look-ups for each non-ASCII id.
With equal accounts and amount, `fee-1` is now refused after `fee-€1`.

**Open.** Two different conversions of an original that was never submitted are both paid (`pay_only_one_of_two_conversions_of_an_unsubmitted_id`). By reading, so is an id that loses letters of another script than Latin. They cannot be told from distinct ids.

**Tests.** `pay_no_id_again_that_was_simplified_partly`, `pay_equal_amounts_whose_ids_differ_in_non_ascii_letters`.

**No general fix is possible** for two conversions (by reasoning). The ledger never sees the original, so it would have to refuse any two ids that *some* original gives.
One conversion keeps a letter's base and another drops the letter, so `Anná-1` gives `Anna-1` and `Ann-1`. Every id would then refuse each id that is a subsequence of it, as `rent-1` is of `rent-garage-1`.
Those are ordinary, distinct ids, and their number is exponential in the length, since the ledger can only look up hashes.
