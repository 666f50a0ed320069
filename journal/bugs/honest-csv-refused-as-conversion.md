# Everyday CSV files were refused as conversions

**Found by** an independent model testing this version's fixes.

**How it showed.** Nine pairs of ids with equal accounts and amount, such as `invoice-99` and `invoice-100`, refused the second file.

**Cause.** A regression of the search for converted ids, which compared only digits, and nothing for rows of 0.4.

**Fix.** See [the decision](../decisions/converted-ids.md). One pair remains: unrelated ids without references, in the week after 0.4 paid the first.

**Test.** `pass_equal_amounts_under_other_ids`, `pass_other_payments_after_release_0_4`; `pass_an_id_of_another_series_without_a_reference_after_release_0_4` is expected to fail.
