# A pacs.008 was paid again after its conversion to UTF-8

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** Of ten payments that were settled under a wrong code page, the converted document held back the first and paid nine again.

**Cause.** Only the first id with each character was tried under every pair of encodings, and a match stopped only that payment.

**Fix.** Every id is looked up under every pair of encodings, in CSV too.

**Failed.** Sampling eight ids with each character, and then trying the pairs that matched, missed a file whose first rows were new or had been rejected.

**Cost.** Submitting 10,000 rows took 12.0 s instead of 5.9 s with ids such as `café-1`, and 15.0 s instead of 4.5 s in Cyrillic; ASCII ids took 1 s in both
(one run each, dev profile, load average above 300 on 32 cores).

**Tests.** `settle_no_payment_of_a_converted_document_again`, `settle_no_converted_payment_again_after_new_ones`.
