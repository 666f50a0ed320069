# An unlisted placeholder dropped a payment, and an advice was paid

**Found by** an independent model tester of the file formats, as leads in a review of the earlier fixes.

**Symptom.** A second payment with the `TxId` `KEINE` was `ACSC` and not paid. An advice marked in `RequestSubtype` or an attribute was paid.
The ids `Feb 2027` and `led.27`, which a spreadsheet makes of dates, passed.

**Cause.** Each was known only from a list of names.

**Fix.** A repeat from another date is `PDNG` if neither `TxId` nor `EndToEndId` has a digit. A dotted value with the part `adv` marks an
advice anywhere in the envelope. Both forms of ids are refused. `JAN-27` stays valid: it is how people write a code.

**Tests.** `confirm_no_repeat_whose_identifiers_may_be_placeholders`, `refuse_an_advice_marked_anywhere_in_the_envelope`,
`refuse_id_that_is_a_month_of_any_language`.
