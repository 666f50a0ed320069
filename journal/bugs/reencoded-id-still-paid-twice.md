# An id under another encoding was still paid twice

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** The 17th non-ASCII id of a CSV file, a `TxId`, an id that ends in `à`, and a file converted to UTF-8 were paid again.

**Cause.** Only 16 ids of a CSV file were looked up, from their present bytes after trimming. ISO 20022 had no look-up.

**Fix.** One look-up serves both formats and covers every non-ASCII id, with trimmed bytes restored. It also covers conversions: from
windows-1252 for every id, and from every encoding for each id that is the first with a character.

**Rejected.** Every pair of encodings for every id would be an estimated 200 reads for a Cyrillic id.

**Cost.** 50,000 rows took 1.3 s with ASCII ids, 5.3 s with `Müller-N` and 10.3 s with `Заказ-N` (one run each, dev profile, loaded machine).

**Tests.** `pay_no_id_again_under_another_decoding`, `settle_a_document_once_under_any_encoding`.
