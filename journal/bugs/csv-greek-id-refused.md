# An ordinary Greek or Cyrillic id was refused

**Found by** an independent model tester of the file formats, as a suspicion.

**Symptom.** `ΤΙΜ-1001`, the usual Greek invoice number, and the Russian `РКО-12` refused the file. Format version 2 pays them.

**Cause.** The [fix for look-alike ids](csv-unlisted-money-column.md) refused every id whose letters all look Latin, because the reader alone cannot know whether the Latin id was paid.

**Fix.** The ledger knows. The Latin spelling is one more [simplification](csv-id-without-diacritics-paid-twice.md): the id is refused if that is used or in the same file, and leaves a marker for it.
An id that also has Latin letters is still refused, and ISO 20022 is unchanged.

**Cost.** `--dry-run` cannot see an earlier Latin id. `refuse_id_that_is_a_date_or_looks_latin` expected the reader to refuse three such ids; the tests below replace those cases.

**Tests.** `pay_only_one_of_two_ids_that_look_alike`, `accept_id_that_looks_latin_unless_the_file_has_its_latin_spelling`.

**Undone.** The fix [paid such ids twice](csv-latin-looking-id-paid-twice.md). They are refused again; `accept_greek_id_that_looks_latin` is the expected failure.
