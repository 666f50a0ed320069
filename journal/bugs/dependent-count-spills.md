# One caller's `dependent_count` throttled other callers' payments

**Found by** an independent model tester of the clients.

**How it showed.** Beside twenty submissions with `dependent_count` 4,096, most of 400 unrelated payments were `throttled`.

**Cause.** The queue merged submissions, and the ledger limits the count only to the request.

**Fix.** Such a submission gets [a request of its own](execute-batch-drops-requirement.md).

**Test.** `isolate_submissions_from_the_operations_of_other_callers` in `crates/cli/tests/processes/sdk_calls.rs`.
