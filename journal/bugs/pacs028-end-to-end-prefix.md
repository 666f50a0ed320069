# A pacs.028 confirmed the leading words of a reference

**Found by** an independent model tester of the clients and connectors.

**Symptom.** `OrgnlEndToEndId` `INV 2291` was `ACSC` for a transfer without fingerprints whose reference was `INV 2291 B`.

**Cause.** Such a reference joins the id and the remittance text, and any prefix that ended at a space passed.

**Fix.** The id must be the whole reference or its first word, unless the payment's id is its hash. Other prefixes are `PDNG`.

**Rejected.** Refusing the first word too would leave every payment of release 0.1 with remittance text unconfirmed. The ledger
cannot tell those from a CSV reference that starts with the same word.

**Test.** `confirm_no_leading_words_of_a_reference_as_its_end_to_end_id`.
