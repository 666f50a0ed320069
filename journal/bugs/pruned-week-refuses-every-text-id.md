# Pruned history refused every CSV file with a text id

**Found by** an independent model testing this version's fixes.

**How it showed.** After `000017` and `archive export --prune-above`, even `invoice-1` was refused.

**Cause.** A regression of the search for converted ids, which failed if any part of a marked week was absent.

**Fix.** For zero-padded ids, the id index finds the original without its record. After other convertible ids the refusal stays, because the alternative is a double payment.

**Test.** `compare_zero_padded_ids_without_their_records`; `pay_another_id_after_the_record_of_one_with_diacritics_is_deleted` is expected to fail.
