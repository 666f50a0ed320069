# An applied transfer was reported as `NotSent`

**Found by** an independent model tester of the clients.

**How it showed.** With a full send queue, `execute_in_order([an expired id under a later date, a new transfer])` answered `QueueFull` for both, and the
second was paid.

**Cause.** The refusal of the first write's tombstone became its answer, and the error of one operation was copied to all that followed. A resend
after `throttled` or `index_behind` that was not sent did the same.

**Fix.** The call remembers how far its abandoned requests reached, and their definite answers. Those answers are returned, and any other operation
that was in a request gets `OutcomeUnknown::Interrupted`. No cost.

**Test.** `keep_the_answer_of_an_applied_write_if_a_tombstone_is_not_sent` in `crates/cli/tests/processes/sdk_calls.rs`.
It went with the banks' id index: the ledger now writes the tombstone itself, and the SDK reads the first outcome with a query, which bypasses the send queue.
Only the resend after `throttled` remains, and `keep_the_answer_of_an_applied_write_if_a_resend_is_not_sent` asserts the same two answers for it.
