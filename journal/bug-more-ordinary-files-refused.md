# More ordinary files were refused

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** Files with harmless titles (`SSP payments January`, `Do not reply`), references (`100,33331`) or envelopes (`<Sender>ADV`) were refused.

**Cause.** Each has the shape of a currency, a prohibition, a split amount or an advice.

**Fix.** Unrounded decimals must end as a third does. `ADV` marks an advice only in a versioned service, or under the name of a service or type.

**Open.** The titles, columns and references such as `100,101B` are still refused by name. `USD payments`, `Do not upload` and `1,25B`
have the same shapes, and earlier exemptions of this kind paid rows that were stopped (`ignore_abbreviation_that_equals_a_currency_code`).

**Tests.** `accept_reference_number_with_repeated_digits`, `refuse_an_advice_marked_anywhere_in_the_envelope`.
