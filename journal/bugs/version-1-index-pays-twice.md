# An index of version 1 from before a reset hid a payment

**Found by** an independent model tester of the changes to the SDK and the id index.

**How it showed.** With one old segment pruned, a machine migrated such an index and paid an invoice from after the reset again.

**Cause.** One lacking record made the rebuild copy the whole old index, including its claim that the reused record indexes hold no write of the bank.

**Fix.** The copy ends where the required seven days start, or within them at the end of the lacking segment, and the archives are asked again. Cost: a few queries
per lacking segment. The old file has no anchor, so it is not used at all on a network that has had a reset.

**Test.** `take_no_range_from_version_1_that_the_archives_hold` and `bridge_a_gap_with_version_1_only_without_a_reset` in `crates/client/src/id_index/history_tests.rs`.
