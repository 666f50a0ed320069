# The pause for throttled writes held a payment beyond its deadline

**Found by** an independent model tester of that pause.

**Showed as.** During resends through the same gateway, 12 of 101 new payments with `RjctTm` 0.3 s ahead were finally rejected with `TM01`.

**Cause.** After a throttled write, a client held all writes for up to 0.4 s, whatever their deadline.

**Fix.** The pause is removed, since [the ledger no longer needs it](resends-block-new-payments.md). A payment can still miss a deadline while the ledger itself
answers `throttled`.

**Test.** `send_a_write_at_once_after_a_throttled_one` in `crates/client/tests/client.rs`, which fails with the pause. The run with `RjctTm` was not repeated.
