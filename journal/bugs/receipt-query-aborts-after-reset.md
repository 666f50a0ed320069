# A receipt query could abort a replica after a view reset

**Found by** reading the code.

**Symptom.** None was observed.

**Cause.** `build_receipt` read the certified state, and later expected its segment roots. Recovery withdraws both when a reset has dropped a fetched state.

**Fix.** The query then finds no receipt, as for any record that no certificate covers.

**Test.** None: the two threads cannot be interleaved there without a hook in the product.
