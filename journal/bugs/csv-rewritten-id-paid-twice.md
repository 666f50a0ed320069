# An id was paid again under another code page, or as a date

**Found by** an independent model tester of the file formats.

**Symptom.** The same bytes paid twice with and without `--encoding windows-1250`. `2027-01` was paid again as `Jan-27`.

**Cause.** Only windows-1252 was reversed, and no rule knew the dates that spreadsheets write.

**Fix.** An id is refused if it has the shape of a date or time, or if one of 26 code pages turns it back into plausible UTF-8.
Two legacy readings can both be plausible (`Částka`, `Èástka`), so `submit` also looks up the first 16 non-ASCII ids under every
other code page. No id is derived differently.

A stricter reader refuses files that earlier releases paid, and "nothing was sent" invites new ids. So a refused file is still
read at face value and its ids are looked up. An exact repetition gets its first results; otherwise the error lists the applied
rows.

**Rejected.** Reading the file as UTF-8 despite `--encoding` would pay again what was paid under the garbled ids. Refusing every
id that some code page turns into valid UTF-8 refused `SPÓŁKA-1`, `Её-1` and `тов-1`.

**Cost.** Ids such as `2027-01-15` and `out-12` (October in Portuguese) are refused. A refusal needs the ledger, and exits with 3
without it.

**Test.** `refuse_id_that_is_a_date_or_looks_latin`, `refuse_utf8_id_that_was_decoded_with_a_code_page`,
`pay_file_once_under_any_encoding`, `report_earlier_payments_of_refused_file`.
