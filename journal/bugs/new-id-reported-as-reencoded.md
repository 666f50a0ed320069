# A new payment was reported as an earlier one under another encoding

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** After `1001-Д` was paid, `1001-Ф` with another amount was reported as applied and never paid, in CSV and ISO 20022.

**Cause.** Pairs of code pages map letters onto others of their alphabet, and a match needed only the accounts and the date or the amount.

**Fix.** A match needs the accounts, the amount, the reference as that pair decodes it, and the terms digest, which is computed again from the fields as that pair decodes them.
It is reported as a possible repeat, and is no longer listed among the applied rows.

**Cost.** A file whose amount or reference was edited, and whose encoding changed too, is paid as a new one.

**Limit.** Two such ids with equal terms are refused by name: the ledger then holds exactly what a wrong decoding would have left.

**Tests.** `settle_payment_that_differs_only_in_a_non_ascii_party`, `pay_row_whose_id_is_a_decoding_of_another_payment`, `settle_payment_whose_id_is_a_decoding_of_another_payment`.
