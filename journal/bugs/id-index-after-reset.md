# An id index from before a lossy reset paid an invoice twice

**Found by** an independent model tester of the operator's tools.

**Showed as.** After a reset with a loss, the history grew past the end of an old index. That index claimed the reused
record indexes without having read them, and a payment from after the reset was made again.

**Cause.** The index was compared with the history by the bank's own last write, which may precede the fork. A running
process also compared only once a minute, and meanwhile reported dropped writes as saved.

**Fix.** The coverage has an anchor: the block time and record count of the read that extended it. Records that replace
dropped ones have later block times, so `FindRange` tells whether the history still has that position (`id_index/verifier.rs`).

- Every extension verifies the old anchor after it has read the new one, and applies only to the anchor that it verified.
- A request states the coverage only within a quarter of the minimum retention after a verification. The ledger
  itself still knows every write since a reset in that time.
- An answer from the index needs a verification from the last 250 ms.

| Rejected | Why |
|---|---|
| The reset number | A lossless reset would discard every index, and a restart from the genesis file keeps the number |
| A time in `RequireIndex`, checked by the ledger | Atomic, but it needs a new operation and a new field in the certified state |
| A verification inside each search | During an outage a call would wait for two timeouts |

**Limit.** If the archives lack the anchor's block, nothing can be compared. The index then ends before the retention, so
no new id executes. Its known ids are still answered, as with any gap.

**Tests.** `pay_once_with_index_from_before_dropped_history` and `answer_no_dropped_write_in_running_client`, which both
failed before the fix, and `append_nothing_to_index_with_unverified_anchor`.
