# A corrected `--encoding` turned payments into rejections

**Found by** an independent model tester of the connectors. Format version 2 has it too.

**Showed as.** A windows-1250 file with ASCII ids and a Polish reference or name was paid under `--encoding windows-1252`. Under the right encoding it got `id_conflict` or `RJCT AM05`, which tell the bank to use a new id.

**Cause.** Only ids were compared under other encodings. The ledger compares references and digests byte for byte.

**Fix.** A conflict is unknown instead of rejected if date, accounts, amount, currency and the reference's ASCII words match, and the text depends on the encoding. An unknown result replaces no known one.

**Failed attempt.** The first fix computed every other decoding, and reported the first outcome after an exact match. Another model tester found three faults:

- It confirmed other payments: `Invoice 7/Б` and `Invoice 7/С` are each other's decodings, and a character reference skipped the digest.
- A character reference or a trimmed space still gave `RJCT`.
- Two documents of 35,000 conflicting Cyrillic payments blocked the gateway for 31 s.

The second fix compared all words, although each decoding of a long reference is truncated elsewhere. A third model tester found that. Such references are now compared up to the shorter one.

**Cost.** One look-up per conflicting CSV row with a non-ASCII reference. A true conflict that meets these conditions is unknown too.

**Test.** `reject_no_paid_transfer_under_a_corrected_encoding`, `give_no_final_status_to_a_conflict_with_a_character_reference`, `reject_no_payment_whose_reference_another_encoding_has_truncated`.
`answer_copies_with_non_ascii_text_without_blocking_the_thread` covers the blocked gateway by the CPU time of the thread.
