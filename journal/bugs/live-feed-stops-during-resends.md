# A live feed stopped while its bank resent

**Found by** an independent model tester of the clients. While a bank resent 47,000 transfers a second, its feed was silent for up to 46 s.

**Cause.** Renewing a subscription is a query. Queries stop at half of the read budget, and resends keep the debt near all of it.

**Fix.** Under rules version 3 `Subscribe`, which reads no history, is neither charged nor refused. A bank still has at most eight
subscriptions. The longest gap in the tester's scenario is now 0.3 s.

**Test.** `admit_a_subscription_while_resends_exhaust_the_budget` in `crates/ledger/tests/ledger/read_costs.rs`.
