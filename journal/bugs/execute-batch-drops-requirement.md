# `execute_batch` paid the dependents of a failed requirement

**Found by** an independent model tester of the clients.

**How it showed.** `[RequireWrite {an unused id, 1}, transfer]` paid the transfer.

**Cause.** Only the `throttled` operations were sent again, without their requirement, and submissions were cut every 32 operations. Also, a
`dependent_count` beyond the end of a submission reached the operations of other callers in the same request.

**Fix.** A requirement and its direct and indirect dependents are one unit for cutting and for resending. A submission whose dependents reach
beyond its end gets a request of its own. Refusing it would have broken programs that pass `u32::MAX` for "all the rest", which the ledger accepts.

**Test.** `execute_no_dependent_of_a_failed_requirement_in_a_batch` and `isolate_submissions_from_the_operations_of_other_callers` in
`crates/cli/tests/processes/sdk_calls.rs`.
