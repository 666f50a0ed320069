# A test of a lossy reset failed once on an overloaded machine

**How it showed.** In one full run at a load average of over 200, `keep_a_blocked_account_of_a_dropped_block` found the account unblocked after the reset.

**Probable cause.** The test keeps only the WAL of replica 0, and killed all replicas as soon as the command returned. Five others can commit and answer without replica 0, and the request is then on no disk.
**That is not proven:** the logs no longer reached back to the kill, and in 80 further runs on single cores the WAL had the request and the test passed.

**Change.** This test and `keep_a_key_whose_retirement_a_dropped_block_has_rejected` wait until that WAL has the request. Their assertions are unchanged, so another failure would show a fault of the product.
