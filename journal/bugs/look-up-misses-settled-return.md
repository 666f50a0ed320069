# Look-ups missed a return behind a cancelled id

**Found by.** An independent model testing release 0.4.

**How it showed.** After a rejected pain.001 had cancelled the id of attempt 0, the return settled as attempt 1, and neither bank's look-up had `return_id`.

**Cause.** The return and the look-up had different rules for a used id, and the look-up stopped at the first that it could not see.

**Fix.** Both use one search. Under rules 5 it reads the link. For an earlier payment the payer stops only after 16 ids in a row show no use, so 16 consecutive hidden writes still hide that return from the payer. [Decision](../decisions/payment-links.md).

**Test.** `processes/returns.rs`: `return_once_although_other_writes_have_taken_the_first_ids`.
