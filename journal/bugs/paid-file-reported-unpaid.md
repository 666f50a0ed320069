# A file that an earlier release paid was reported as unpaid

**Found by** an independent model tester of the file formats, as leads in a review of the earlier fixes. The group files were found by the developer.

**Symptom.** A document with a trailing `MsgDefIdr` and a group file with a new kind of title were refused without a look-up. A row that
release 0.1 paid while it ignored `Ccy` was `rejected`.

**Cause.** These refusals came before any look-up, and `id_conflict` hid the earlier payment.

**Fix.** A trailing header element refuses each payment, which looks it up. The other two errors name the earlier result.

**Tests.** `confirm_no_repeat_whose_identifiers_may_be_placeholders`, `report_earlier_outcome_of_refused_group_file`,
`report_row_that_was_paid_without_its_currency_column`.
