# A reset from a state of an earlier epoch undid a revocation

**Found by** an independent model testing the fix of [backup-before-change-cannot-reset](backup-before-change-cannot-reset.md).

**Symptom.** The operators revoked a bank's key, and three of four rotated their own keys. After a reset from an older backup, the key paid, and the plan listed nothing.

**Cause.** Approvals counted only under the present operator keys, and a proposal without any was not listed.

**Fix.** A proposal counts with f+1 approvals of one committee, from the kept state's epoch to the present one. Any other with a valid signature is in `omitted_restrictions`.

**Test.** `keep_a_suspension_that_the_operators_of_an_earlier_epoch_approved`.

**Cost.** f+1 stolen operator keys of such an epoch can add a restriction to a report. The plan shows it with its `reporters`.
