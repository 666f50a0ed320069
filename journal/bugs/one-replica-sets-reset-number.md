# The SDK trusted one replica about view resets

**Found by** reading the SDK, and reproduced with mock replicas.

**Showed as.** While the archives lacked an index's last update, one reply with a high view made known ids `index_behind` until the process restarted, and hid the index of version 1.
After a reset with a loss, one replica could also answer `get_receipt` with a valid receipt of the dropped record that had had the same record index.

**Cause.** The client kept the maximum of all replies as an upper bound on the reset number. A receipt needed only a valid certificate, of any history.

**Fix.** Replies match only if they name the same reset, which is that of the executing block, so each ordered read gives the exact number. A receipt from one replica
counts only if its certificate is not from before that reset.

The other uses of one replica's word were read too. Its view or refusal adds a copy of a request or moves one away from itself, and its last refusal appears only in an error's text.

**Cost.** One ordered read before each receipt.

**Tests.** `ignore_the_reset_number_of_two_liars` and `accept_no_receipt_of_a_record_that_a_reset_has_dropped`.
