# A read returned the effect of a later write of its submission

**Found by** an independent model tester of the clients.

**How it showed.** While replicas were killed, `[GetAccount, transfer, GetAccount]` returned the new balance twice, with sequences such as 807, 791, 807.

**Cause.** A batch whose replies are lost executes again. Its writes then return their first outcomes and its reads new values.

**Fix.** The first value is gone, so the read becomes `OutcomeUnknown::ReorderedRead` if its sequence does not fit between the writes around it.
The sequences look the same when the caller repeats a write, where the read is right. So the check applies only if the batch may have executed twice: it
was signed again, a connection closed, or the replies differed. `execute_batch` sends such a read again, and `execute_in_order` checks what it has resent itself.
Cost: some reads beside writes have no answer after a fault.

**Test.** `report_no_read_from_a_second_execution_of_its_submission` in `crates/client/src/session/tests/repeated_reads.rs`.
