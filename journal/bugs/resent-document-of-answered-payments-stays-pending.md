# A resent document of expired offers stayed `PDNG`

**Found by.** An independent model testing release 0.4.

**How it showed.** More than half of 3,000 accepted payments stayed pending on every resend. A repeated batch of queued transfers had the same known issue.

**Cause.** Each payment needed three or more of the bank's 200 queries a second, under one timeout.

**Fix.** `get_payments` and `get_payment_states` read all writes and ends in shared queries, and continue while they make progress. The resend took 0.7 s.

**Test.** `processes/returns.rs`: `report_how_transfers_and_holds_have_ended_after_their_ends_have_expired`.
