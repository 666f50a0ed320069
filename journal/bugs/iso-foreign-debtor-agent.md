# Another bank's payment settled from the submitter's account

**Found by** an independent model tester of the file formats.

**Symptom.** With a marked `DbtrAcct`, a payment of the unlisted `OTHRDEFFXXX` was `ACSC`.

**Cause.** A marked account made every unresolved agent count as the submitter, and dropped the agent's errors.

**Fix.** An unknown member id, or a BIC other than the one that the account's owner lists, is `DNOR`. An agent that is malformed
or has only a foreign identifier is refused, as it is without a marked account.

**Cost.** An agent with only a name or a national code no longer passes beside a marked account.

**Test.** `debit_no_ledger_account_for_another_bank`.
