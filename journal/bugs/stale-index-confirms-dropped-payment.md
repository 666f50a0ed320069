# An old id index confirmed a payment that a reset had dropped

**Found by** an independent model tester of the changes to the SDK and the id index.

**How it showed.** A machine was idle from a lossy reset until the operators had pruned that period, 20 days later. It then reported the dropped payment as applied.

**Cause.** An index whose anchor the archives lack cannot be compared with the history, and its entries still served as answers.

**Fix.** The anchor also has the reset number that f+1 replicas state in their replies. An index that cannot be compared is discarded if that number has risen,
or if its anchor is older than seven days, which also covers a restart from the genesis file. Age alone, the first attempt, left a gap within the seven days open.
Cost: in such a gap after any reset, lossless too, known ids are `index_behind`. A view is not part of the payload on which replies must match, so while the
other honest replicas' replies are late, two liars can hide the new number.

**Test.** `answer_from_an_unverifiable_index_only_within_seven_days_and_without_a_reset` in `crates/client/src/id_index/history_tests.rs`.
