# `RequireWrite` answers `not_found` for an expired write (open)

**Found by** an independent model tester of the core, in session 4.

**Shows as.** Once a saved transfer has left the retention, a requirement of it is `not_found`, and its dependents stay `throttled`. No money moves.

**Cause.** The operation orders requests that are in flight together. It has no date, so the ledger cannot compare it with the horizon, and the id index ignores it.

These options were judged by reading, and none was built.

| Option | Why not |
|---|---|
| `too_old` for every unknown id of a bank with a horizon | Released clients take `not_found` as the sign of a request that has overtaken its marker |
| Search the id index for every requirement | Markers have undated ids, so every pipelined request would need a complete index, also of banks that use only generated ids |
| Look the id up after a `not_found` | The same need arises at the first overtaking request, and the dependents still do not execute |

**Test.** `answer_no_not_found_to_the_requirement_of_an_expired_write`, which is expected to fail.
