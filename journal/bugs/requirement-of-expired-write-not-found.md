# `RequireWrite` answered `not_found` for an expired write

**Found by** an independent model tester of the core.

**Shows as.** Once a saved transfer has left the retention, a requirement of it is `not_found`, and its dependents stay `throttled`. No money moves.

**Cause.** The operation orders requests that are in flight together. It has no date, so the ledger cannot compare it with the horizon, and the id index ignores it.

**Fix.** After a `not_found`, `execute_batch` and `execute_operation` look the id up through the id index, unless it was just generated. If the requirement stays unmet, an error of that look-up, such as `too_old`, replaces its result.

**Cost.** One look-up per unmet requirement of one of the bank's own ids, which needs the id index.

**Limits.** The dependents still do not execute. Through `submit_operations`, `execute_in_order` or the protocol, the `not_found` of a requirement means only that no record is retained.

| Option | Why not |
|---|---|
| `too_old` for every unknown id of a bank with a horizon | Released clients take `not_found` as the sign of a request that has overtaken its marker |
| Search the id index for every requirement | Markers have undated ids, so every pipelined request would need a complete index, also of banks that use only generated ids |

**Test.** `answer_no_not_found_to_the_requirement_of_an_expired_write`.
