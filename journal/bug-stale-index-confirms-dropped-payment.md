# An old id index confirmed a payment that a reset had dropped

**Found by** an independent model tester of the changes to the SDK and the id index.

**How it showed.** A machine was idle from a lossy reset until the operators had pruned that period, 20 days later. It then reported the dropped payment as applied.

**Cause.** An index whose anchor the archives lack cannot be compared with the history, and its entries still served as answers.

**Fix.** Such an index is discarded if its anchor is older than seven days, so that it holds no required id. Cost: its older ids are forgotten.

**Still open.** If the archives lack an anchor within the last seven days, the index still answers its known ids, as the bank guide promises for a gap. Nothing
that the replicas still hold tells whether a lossy reset in that gap dropped them.

**Test.** `answer_nothing_from_an_unverifiable_index_older_than_seven_days` in `crates/client/src/id_index/history_tests.rs`.
