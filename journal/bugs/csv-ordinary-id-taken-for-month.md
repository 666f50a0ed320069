# Ordinary CSV ids were refused as month names

**Found by** an independent model tester of the clients' fixes.

**Showed as.** After the ids `2027/1` and `2026/12`, each of `invoice-26`, `acme-order-27` and `Rent February 2027` refused its file if it had the same accounts and amount.

**Cause.** [The check for renamed months](csv-basque-month-id-accepted.md) took any prefix with a lower-case letter and no digit for a month.

**Fix.** The prefix must be one word, and none of the known subjects such as `invoice`. An unlisted month name of several words is no longer recognized.

**Open.** An unknown word, as in `acme-27`, has the shape of the Welsh `Maw-27` and is still refused after a numeric month with equal terms.
Removing the check was weighed and rejected: both cases are rare, the refusal names its remedy, and the old bug pays twice.

**Tests.** `pay_ordinary_ids_that_end_in_the_year_of_a_numeric_month`. `pay_an_unknown_word_with_the_year_of_a_numeric_month` is an expected failure.
