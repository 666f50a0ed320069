# A restore deleted history that was not archived yet

Found by an independent model tester of the operator's tools.

**How it showed.** A newer backup was restored onto an intact disk whose peers had pruned. Ten segments were gone from the replica for good.

**Cause.** The restore shared the backup's cleanup, which removes every segment outside the new checkpoint.

**Fix.** A restore removes no file. The replica's expiry verifies and archives them, as after a state transfer.

**Tests.** `keep_unarchived_segments_in_a_restore`.
