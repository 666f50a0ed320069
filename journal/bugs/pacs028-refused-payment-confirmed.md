# A pacs.028 was `ACSC` although it fitted a refused payment

**Found by** an independent model tester of the file formats.

**Symptom.** A payment was refused, another settled under its `TxId`, and a request that fitted both was `ACSC`.

**Cause.** A refusal left markers only if its id was already used.

**Fix.** A refusal without a UETR writes one marker with its digest and fingerprints, in the first of three slots of its id. A
request is `PDNG` if it fits a marker whose terms differ from the settled ones. A fourth payment gets the markers of a conflict.

**Rejected.** The markers of a conflict take six writes, and would make every postponed payment ambiguous with itself.

**Cost.** One write for each refusal, and three reads for each confirmed request. Refusals by earlier releases have no marker.

**Test.** `confirm_no_request_that_also_fits_an_earlier_refusal`.

**Impossible.** An earlier release stored nothing for a refusal under an unused id, so the ledger is the same with and without it.
Likewise, release 0.1 stored the `EndToEndId` `A` with the text `B` exactly as the `EndToEndId` `A B`. Withholding both answers
would report the payments of that release as unconfirmed.
