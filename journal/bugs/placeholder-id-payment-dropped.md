# A second payment with the nil UETR was `ACSC` and not paid

**Found by** an independent model tester of the file formats.

**Symptom.** Two payments with the nil UUID as UETR were both `ACSC`, and one was paid.

**Cause.** Any UUID or text was an id, so the second payment was a repeat of the first.

**Fix.** A placeholder as the source of the id refuses the payment: a UUID of one repeated digit, zeros, punctuation, an
unevaluated template or a word for a missing value. CSV shares the check. Under such an id, only the message that settled gets
`ACSC`, also in a pacs.028.

**Rejected.** Falling back to `TxId` would give a new id to a payment that is already settled.

**Test.** `refuse_a_placeholder_as_the_source_of_the_id`, `confirm_only_the_first_payment_under_a_placeholder`.
