# `5-Jan-27` was paid again as `46392`, and `12E3` as `12000`

**Found by.** Two testers, on real processes. The second added `JAN27`, and rows of 0.4 whose series the file continues.

**Cause.** Both ids were plain, so nothing was read or compared.

**Fix.** A row's digest flags these shapes, and the digits of `12E3` are those of its value. A new integer is compared with them. A day number always reads the week.
`5-Jan-27` and `12E3` write a marker per row, which a file with integer ids looks up.

**Rejected.** Making them convertible: `INV-01-2027` and some short hexadecimal ids have these shapes, and would need `--new-payments` on a short history. Listing the spellings of a day needs a list of months.

**Cost.** Not timed. A file with integer ids takes 194 more look-ups, and one per row for each hour with such markers. One with an id from 36526 to 73050, or like `20270109`, reads the week,
and that id is refused after one like `rent-01` with its accounts and amount.

**Open.** `JAN27` has no marker, since it has the shape of `rent-01`. It is not found without its record.

**Tests.** `refuse_the_value_of_an_id_that_spells_a_day_or_has_an_exponent`, `find_a_conversion_in_either_direction` and `pass_a_file_that_continues_several_series_of_release_0_4`.
