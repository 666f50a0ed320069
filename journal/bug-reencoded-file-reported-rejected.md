# A corrected `--encoding` turned payments into rejections

**Found by** an independent model tester of the connectors. Format version 2 has it too.

**Showed as.** A windows-1250 file with ASCII ids and a Polish reference or name was paid under `--encoding windows-1252`. Under the right encoding it got `id_conflict` or `RJCT AM05`, which tell the bank to use a new id.

**Cause.** Only ids were compared under other encodings. The ledger compares references and digests byte for byte.

**Fix.** After a conflict, the stored write is compared with every other decoding of the text. If one matches exactly, and so do date, accounts, amount and currency, the outcome is unknown. So it is if character references or trimmed spaces hide the bytes.
A second version reported the first outcome. Another tester showed it confirming other payments: `Invoice 7/Б` and `Invoice 7/С` are each other's decodings, and a character reference skipped the digest.
A first version answered `too_old` for expired writes, on the wrong guess that the id index has no terms.

**Rejected.** Comparing only the ASCII characters, as for ids, would match any two Cyrillic references. A look-up before the submission would slow every file with an accent.

**Cost.** One look-up per conflicting CSV row with a non-ASCII reference.

**Test.** `reject_no_paid_transfer_under_a_corrected_encoding`, `give_no_final_status_to_a_conflict_with_a_character_reference`.
