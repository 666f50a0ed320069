# Remittance text reached the replicas in the clear

**Found by** an independent model testing release 0.4.

**How it showed.** A pacs.008 named its credited bank only by a marked account. Its `RmtInf/Ustrd` was in every replica's files. The same held for a bank without an encryption key.

**Cause.** A payment that could not be encrypted was sent as in release 0.3, with the text as its reference.

**Fix.** That path is deleted: the reference is always the `EndToEndId`. A payment with `RmtInf` that cannot be encrypted is refused. See [the decision](../decisions/no-fallback-to-clear-text.md).

**Cost.** Such payments wait until the credited bank publishes a key, or the sender names it.

**Test.** `send_no_remittance_text_to_a_bank_without_an_encryption_key`, `send_no_plain_transfer_to_an_account_whose_bank_no_agent_names`.
