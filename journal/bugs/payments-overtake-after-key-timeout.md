# A timeout of a key look-up let later payments overtake

**Found by** an independent model testing release 0.4.

**How it showed.** During an outage of 12 s a document's first payment was refused, and its second took the funds.

**Cause.** Every error of the preparation became a refusal, which defers nothing.

**Fix.** A read without an answer ends the pass before its payment. That payment has the error, and the later transactions are `skipped`.

**Test.** `send_no_payment_after_one_whose_key_was_not_read`.
