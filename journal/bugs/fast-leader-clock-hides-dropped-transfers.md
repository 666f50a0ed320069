# A fast clock hid dropped transfers from the reconciliation

**Found by** an independent model testing release 0.4.

**Symptom.** With the leader's clock 8 s ahead, `last_timestamp` was 7 s after the answer to a dropped transfer, so its bank did not look it up.

**Cause.** Banks had to compare a block time with their own clocks. Since block time follows a quorum's clocks the case passes, but block time can still be ahead.

**Fix.** The plan shows `last_sequence`, that of the stored state which it keeps. Every answer has a sequence, so no clock is involved.

**Test.** `keep_the_transfers_that_only_an_observer_holds` and `reset_from_a_backup_of_an_earlier_epoch` assert it.
