# A hold's reference never reached the receiver

**Found by** an independent model tester of files. The help calls it text for the receiver, but it was in neither the payee's feed nor its statement.

**Cause.** The record had it, and the `hold_created` event dropped it.

**Fix.** The event has it. A posting does not inherit it: the ledger keeps no text for a hold, and a client that filled it in would turn the retry of an earlier posting into `id_conflict`.

**Test.** `show_the_reference_of_a_hold_to_its_receiver`.
