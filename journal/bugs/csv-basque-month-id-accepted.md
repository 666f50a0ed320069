# An id that a Basque or Galician spreadsheet made a month was accepted

**Found by** an independent model tester of the file formats, as a suspicion.

**Symptom.** `urt.27` and `xan.27` passed as ids, so a paid `2027-01` could be paid again.

**Cause.** Since the [fix for plain ids](csv-plain-id-taken-for-date.md), an ASCII word must be a listed month, and the list lacked these languages.

**Fix.** It has them, and the gaps that a comparison with the Unicode locale data (CLDR) showed for Catalan, Estonian, Latvian and Lithuanian. Any short word that keeps its period, as in `urt.-27`, is a month.

**Limit.** No shape separates `urt.27` from `inv.27`. The comparison still shows gaps for Kurdish and several minority languages, whose abbreviations (`fan`, `now`, `sal`) are also plain ids.

**Cost.** Ids such as `api.10` are refused.

**Test.** `accept_id_in_no_date_format_of_spreadsheets`.

**Later.** The rule for any word before `.-` [refused `inv.-27`](csv-ordinary-file-now-refused.md) and was removed. `refuse_id_that_is_a_month_of_an_unlisted_language` is the expected failure for the limit.

**Fix without a list.** An id of a word and a year has few originals. `submit` looks up the 126 numeric spellings of that year's months, such as `2027-03` and `3/2027`,
and refuses a new row whose accounts and amount one of them has. `pay_no_numeric_month_again_under_its_name_in_any_language` fails without it.

It costs at most 630 look-ups for a file with such ids. `inv.27` is refused after `2027-03` with equal accounts and amount.

It misses an original that is submitted *after* its conversion, one with a two-digit year, and a day with a month. The first would need a marker for every id such as `inv-27`,
and the others would refuse `inv-27` after the plain id `3-27`. Neither was built, so the expected failure stays.
