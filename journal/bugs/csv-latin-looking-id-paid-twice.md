# An id that looks Latin was paid twice

**Found by** an independent model tester of the [fix for Greek ids](csv-greek-id-refused.md).

**Symptom.** `ΕΝΟΊΚΙΟ-1` and then `ΕΝΟΙΚΙΟ-1` were both paid, as were a UUID and its copy with Cyrillic letters. The reader had refused the second id before that fix.

**Cause.** An id was simplified either to Latin letters or by removing diacritics, never both, and a UUID had no marker.

**Fix.** That fix is undone: the reader refuses every id whose other letters all look Latin.

**Rejected.** Composing the two simplifications cannot help where an earlier release paid the first id, because that left no marker.

**Cost.** The ordinary `ΤΙΜ-1001` is refused (`accept_greek_id_that_looks_latin`). A file that an earlier release paid still gets its results.

**Tests.** `pay_only_one_of_two_ids_that_look_alike`, `refuse_id_that_is_a_date_or_looks_latin`.
