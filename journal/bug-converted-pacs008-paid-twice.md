# A pacs.008 was paid again after its conversion to UTF-8

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** Of ten payments that were settled under a wrong code page, the converted document held back the first and paid nine again.

**Cause.** Only the first id with each character was tried under every pair of encodings, and a match stopped only that payment.

**Fix.** Eight ids with each character are sampled, and every pair that matches is then tried for all ids, in CSV too.

**Limit.** If none of the sampled payments was applied, only a first reading as windows-1252 is found.

**Test.** `settle_no_payment_of_a_converted_document_again`.
