# A re-dated payment could not be confirmed

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** A future-dated payment that settled after the retention was `PDNG` in a pacs.028, and a duplicate when resent. An expired one
stayed `too_old`.

**Cause.** The write lost its `CreDtTm`, and only transfers were sent under the current date.

**Fix.** The write keeps `CreDtTm` as a fingerprint. Cancellations and look-ups get the current date too, if the id index covers theirs.

**Later.** The re-dating was [undone](iso-future-payment-too-old.md), and this fix and its test went with it.
