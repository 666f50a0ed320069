# A paid branch was rejected without its branch code

**Found by** an independent model testing this version's fixes.

**How it showed.** `AAAADEF1` and `AAAADEF1S02` had each paid under one `TxId`. The second payment, resent as that of `AAAADEF1`, was `RJCT AM05`.

**Cause.** The holder of the id had the same agent, so the conflict counted as final, and nothing read the marker of the branch id.

**Fix.** `verify_branch_conflicts` looks that marker up before a conflict is reported. If an equal payment had the other form of the BIC, the status is `PDNG AM05`. It sends no payment.

**Test.** `reject_no_paid_branch_that_is_resent_under_the_bic_of_the_first_agent`.

**Cost.** One look-up for each conflicting payment with a BIC and no UETR.
