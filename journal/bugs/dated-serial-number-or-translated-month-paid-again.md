# `20270109-01` was paid again as `20270109-1`, and `OCT1` as `1-Okt`

**Found by.** Earlier tests of this version. Both need a new `created_at`, under which release 0.4 paid any other id, so neither is a regression against it. Its program paid `20270108-1` after `20270108-01`, and refused such a pair only under one time. The first came with [a fix of this version](dated-series-refused-at-next-digit.md).

**Cause.** Two numbers that are no date had become convertible, and their digit hash drops only the zeros of the first. The ids with other zeros in the last number were tried only for possible dates.
For the month, one id had to contain the letters of the other, which a translation does not preserve.

**Fix.** Those ids are now tried among the paid convertible ids too. A new id in the shape of `1-Okt` matches a plain one in the shape of `OCT1` by its digits alone. Neither needs a list of words.

**Cost.** `1-Tax` is refused for seven days after `fee-1` with its accounts and amount.

**Test.** `refuse_a_paid_row_under_a_rewritten_id` and `find_a_conversion_in_either_direction`. The expected failure `find_a_translated_month_a_rounded_integer_and_an_id_without_a_digest` now has `OCT27` in place of `OCT1`.

## What stays open

| Case | Why |
|---|---|
| `OCT27` to `Okt-27`, `1-Oct` to `1-Okt` | `Parking-01` and `Rent-01`, or `1-Rent` and `1-Fee`, have the same shapes, and are two honest payments. Only the meaning of the words separates them, and a month that a list lacks would be paid twice |
| `inv_1` to `INV-1` | Only a guess says that a program changes case and punctuation, and not `inv` to `invoice`. Without a guess, every id with equal digits matches, which refuses `bonus-1` after `rent-1`. The guess could be built, but the ledger has only the hash of the exact id, so every everyday file would read its week or write a marker per row. [Those markers](../decisions/converted-ids.md) took 19 to 64% longer |
| A row whose markers and record are gone | The ledger has nothing of it, and would pay even its unchanged id. Only a refusal of every text id on such a network would be safe. `refuse_a_copy_of_a_row_whose_markers_and_record_are_gone` shows it |
