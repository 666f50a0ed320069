# The `EndToEndId` `№ 1001` was paid again as `1001`

**Found by** an independent model tester of the clients' fixes.

**Showed as.** A pacs.008 without `TxId` and `UETR` settled again after its non-ASCII bytes were dropped.

**Cause.** The reader trims `MsgId` and `EndToEndId` separately. The markers trimmed only their concatenation.

**Fix.** Each part of a simplified spelling is trimmed.

**Test.** `settle_no_id_again_whose_simplification_has_outer_spaces`.
