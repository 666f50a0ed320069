# A receipt with added fields verified

**Found by** an independent model tester of the ledger, who added an `amount` to the receipt's `summary`.

**Cause.** Only the outermost type refused unknown fields.

**Fix.** Every nested type refuses them, and so does an approval.

**Test.** `refuse_a_receipt_with_a_field_added_to_any_object`.
