# A re-dated payment could not be confirmed

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** A future-dated payment that settled after the retention was `PDNG` in a pacs.028, and a duplicate when resent. An expired one
stayed `too_old`.

**Cause.** The write lost its `CreDtTm`, and only transfers were sent under the current date.

**Fix.** The write keeps `CreDtTm` as a fingerprint. Cancellations and look-ups get the current date too, if the id index covers theirs.

**Test.** `report_a_redated_payment_under_the_date_of_its_message`. Its first version passed without the fix, because no expired write
had moved the horizon.
