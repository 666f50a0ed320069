# `execute_in_order` gave operations their successors' answers

**Found by** an independent model tester of the clients.

**How it showed.** After a caller's `RequireWrite`, a paid transfer was reported as `insufficient_funds` and the rejected one as `ok`. A single
`RequireWrite` never returned.

**Cause.** The answers to inserted requirements were dropped by the kind of the operation, and so were the caller's.

**Fix.** The request records which requirement it has inserted. A caller's `RequireWrite` ends its request, and the next one is sent only
after it has succeeded: an outcome never goes away, so this equals the ledger's check wherever the operations are cut. That argument does not hold for
`RequireIndex`, and a query must be alone, so either beside other operations is `NotSent`. Cost: one commit of latency per caller's requirement.

**Test.** `answer_each_operation_after_a_requirement_in_order` in `crates/cli/tests/processes/sdk_calls.rs` failed before. `execute_nothing_in_order_before_the_required_write`
passed before too, and guards the new way of waiting.
