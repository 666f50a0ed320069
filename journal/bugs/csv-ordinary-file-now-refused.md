# Ordinary titles, notes and ids were newly refused

**Found by** an independent model tester of the [fix for future days](csv-labeled-future-day-paid.md).

**Symptom.** In January 2027, the note `Jan-27`, the titles `Payroll run Jan-27`, `Week 52 Dec 21-27` and `Do not edit and do not forward`, and the id `inv.-27` were refused. `Payments Sep 5-27` was paid.

**Cause.** Months and ranges shared one short list of labels, whatever their distance, and the noun `payment` counted as an instruction. The list after a negation ran into the next negation. Any word before `.-` was a month.

**Fix.** A month needs no label, or any subject that a title may have. A range needs no label if it is recent, and `payments` no longer makes a distant one a period. An instruction refuses both.
Each negation is checked up to the next. `.-` follows the rule of `.`. Nine words for "until" are added.

**Rejected.** Accepting every month without a listed instruction would pay `Payday Jan-27`. Accepting any word between the first and last day of a month would pay `Erstellt 01.01.2027 zum 31.01.2027`.

**Cost.** A bare `Jan-27` that means the 27th is paid, as in earlier releases. An unlisted word still refuses a harmless title (`accept_harmless_title_with_an_unlisted_word`).

**Tests.** `distinguish_past_period_from_future_date`, `refuse_title_with_a_future_day_that_resembles_a_period`, `accept_id_with_an_abbreviation_that_is_no_month`.

**Measured** on the same 220 model-labelled cases: 27 of 134 harmless ones are refused (25 before both changes, 14 between them), and 3 of 86 harmful ones are accepted (41 and 1).
The rise is from [undoing](csv-stop-instruction-now-paid.md) unsafe exceptions. The three are the notes `Jan-27`, `Mar-26` and `Invoice 7, due 2030-06-30`, which earlier releases pay too.
