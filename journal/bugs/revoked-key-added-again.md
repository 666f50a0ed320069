# A revoked key could be added again

**Found by** an independent model tester of the ledger, by reading. It reproduced: after three more keys, `AddKey` accepted a revoked one.

**Cause.** Only its row kept an ended key out, and a bank reuses its ended rows once it has four.

**Fix.** Under rules version 3 a `KeyRevoked` record marks the row, which is then never reused. Only a quorum can add such rows. Earlier rules left no mark, so
a bank without one has all its ended keys marked at its next change of keys. Later retired keys are forgotten, so that rotation cannot grow the table. A key whose row was reused
before the upgrade is in no table, and can still be added.

**Test.** `never_accept_a_revoked_key_again`.
