# With many concurrent resends, new payments were still `index_behind`

**Found by** an independent model tester of the clients' pause for throttled writes.

**Showed as.** While 200 callers resent batches through one gateway on a loaded host, another gateway answered `index_behind` to 6 of 19 payments.

**Cause.** By reading, writes that were already queued executed during the pause, so the debt never fell to the limit for queries.

**Fix.** The pause is removed, and [resends no longer count towards that limit](resends-block-new-payments.md), which also has the cost.

**Test.** `admit_half_a_budget_of_lookups_and_queries_while_resends_exhaust_the_budget`. The run with 200 callers was not repeated; one with 16 callers that make no pause was.
