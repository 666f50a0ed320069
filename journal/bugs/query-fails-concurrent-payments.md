# A query made other callers' payments `malformed`

**Found by** an independent model tester of the clients.

**How it showed.** With a query as every 20th of 400 concurrent `execute_operation` calls, over 90% of the transfers were `malformed`.

**Cause.** The queue merged any submissions, although the ledger refuses a whole request for a query beside other operations. Any operation that
does not decode, such as a group with too many legs, had the same effect.

**Fix.** A submission shares a request only if it has no query and passes the ledger's own decoder. `execute_batch` submits each query separately.
Cost: each submission is encoded twice and decoded once, on the caller's thread; not measured.

**Test.** `isolate_submissions_from_the_operations_of_other_callers` in `crates/cli/tests/processes/sdk_calls.rs`.
