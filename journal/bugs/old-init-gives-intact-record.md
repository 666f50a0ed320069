# A repeated `replica init` of release 0.4 gave a founder an intact record in every later epoch

Found by reading, and shown on an upgraded network of release 0.4 after the activation of rules 5: the reset report said `is_record_intact true`.

**Cause.** It writes an empty, intact record of epoch 0, and `enter_epoch` carried that into the present epoch, where the key may have voted.

**Fix.** A record without a signature, of a key's first epoch with rules before 5, enters a later epoch as lost. Within that epoch [it stays open](../decisions/first-use.md#records-of-release-04).

**Test.** `carry_no_empty_record_of_a_founder_out_of_an_epoch_that_release_0_4_can_initialize`.
