# A late payment stopped the later parts of its document

**Found by** an independent model tester of the fix that sends documents in parts, which caused it.

**Showed as.** With a bank's clock 5 s slow, one payment that only the ledger found late made 100 later ones miss their deadlines. At 15 s, 952 were never sent.

**Cause.** A postponed payment moved only to the end of its part, where it waited for the bank's clock, and its missing answer counted as an outage.

**Fix.** Each part returns its postponed payments, and they get their last passes after the last part. No tester has read this fix.

**Test.** `settle_later_parts_of_a_document_before_a_postponed_payment`.
