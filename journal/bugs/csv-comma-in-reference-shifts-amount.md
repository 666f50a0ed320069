# An unquoted comma in a reference paid a wrong amount

**Found by** an independent model tester of the file formats.

**Symptom.** Under `reference,amount,note`, the row `Rent January 1, 2027,12.50` paid 2,027.00.

**Cause.** A row may omit its last fields, so the field count does not reveal an extra comma. The reader considered such a
comma only inside an amount or an account.

**Fix.** `split_text::check_texts` joins each unquoted text field (a reference, an id or an ignored column) with its
successors. It refuses the row if every later column then still has a valid value, and the row has a sign of that reading:

- One space follows the separator, unlike others in the row. This covers a shifted account or id, and `;` and `|`.
- The amount is whole and the displaced value has two decimals.
- The comma stands between digits, and the displaced value has decimals or an earlier row omits as many fields.
  If the amount has decimals itself, the joined digits must be a number, as in `Part of 1,200.00,12.50`.

**Rejected.** Refusing every row with a second valid reading would refuse `Rent,250,4711` under `reference,amount,cost centre`.

**Remaining.** `Invoices 1001,1002,1234` without an earlier short row still pays 1,002.00: every CSV writer writes the amount
1002 with the note 1234 as these bytes. The same holds for `;` or `|` without a following space.

**Cost.** `Consulting,800,7.25` under `reference,amount,hours` is refused. `800.00`, quotes, or a currency after the amount resolve it.

**Tests.** `refuse_text_whose_separator_may_shift_later_columns` fails without the fix. `accept_ordinary_text_before_amount` passes before and after.
`refuse_text_whose_separator_shifts_a_whole_amount` was an expected failure.

## Later attempts

**Cause of the remainder.** A comma between digits counted only if an *earlier* row omitted fields. So the same rows were refused in one order and paid in the other,
and a file without such a row had no sign at all.

**Fix.** The first row that a shorter one would make ambiguous is remembered, and is refused when one follows. A bare number in an ignored column of free text is a sign too,
unless the text is the id: most ids end in a digit.

**Cost.** `Invoice 1,250,4711` under `reference,amount,note` is refused. So it is under `cost centre` if a later row omits that field. `250.00` or quotes resolve both.

**Failed.** Counting the number as a sign in every column refused the ordinary export `Invoice 1,250,4711` under `reference,amount,cost centre` (`accept_ordinary_text_before_amount`).
It has the shape of the shifted row, so no reader can pay one and refuse the other. `refuse_text_whose_separator_shifts_a_whole_amount_into_an_identifier` is the expected failure.

**Tests.** `refuse_text_whose_separator_shifts_a_whole_amount` and `refuse_shifted_amount_before_a_row_that_omits_fields` fail without the fix.
