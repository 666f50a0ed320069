# A rejected payment settled under another encoding

**Found by** an independent model tester of the clients.

**Symptom.** A pacs.008 that was `RJCT AC06` under `--encoding windows-1250` was `ACSC` under `iso-8859-2` once the account was unblocked.

**Cause.** The look-up of an id's other spellings ignored every write that was not applied.

**Fix.** A rejected transfer with equal terms matches too, and so does a cancelled id of the same date, in CSV and ISO 20022.

**Cost.** A cancelled id has no terms, so a payment of the same date whose id is another decoding of it needs another id.

**Test.** `settle_no_rejected_payment_under_another_encoding`.
