# The look-up of a late cancellation or void contradicted its write

**Found by** an independent model testing this version's fixes.

**How it showed.** A cancellation was answered `already_settled`, and a void `too_old`. Their look-ups said `unknown_payment` and `unknown_hold`.

**Cause.** The SDK corrects the ledger's result from the id that the command names, and a look-up does not return that id.

**Fix.** `lookup` and the gateway read the write's record, and apply the same correction. That is one query, only for these two results, and needs no new rules. The SDK's `GetTransfer` still returns the record;
`resolve_recorded_result` corrects it.

**Test.** `look_up_a_late_cancellation_or_void_with_the_result_of_its_write`.
