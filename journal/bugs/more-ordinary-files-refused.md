# More ordinary files were refused

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** Files with harmless titles (`SSP payments January`, `Do not reply`), references (`100,33331`) or envelopes (`<Sender>ADV`) were refused.

**Cause.** Each has the shape of a currency, a prohibition, a split amount or an advice.

**Fix.** Unrounded decimals must end as a third does. `ADV` marks an advice only in a versioned service, or under the name of a service or type.

The titles and columns pass since [the allow list](csv-unknown-column-paid.md) replaced the exemptions. After a comma, `24A` is a
reference, and so is `101B` if the amount would be 100 billion or more.

**Tests.** `ignore_abbreviation_that_equals_a_currency_code`, `accept_plain_titles_of_exports`, `accept_reference_number_with_repeated_digits`, `refuse_an_advice_marked_anywhere_in_the_envelope`.
