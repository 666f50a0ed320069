# One bank's returns stalled the feed of another

**Found by.** An independent model testing release 0.4.

**How it showed.** 32,000 returns of scattered payments delayed the feed by up to 66 s, and a third bank's offers expired.

**Cause.** The receiver read each original with a full query, one after the other.

**Fix.** Reads are concurrent, and under rules 5 a short one costs 1/25 of a query. Each sender gets a quarter of the client's queries after a burst of 4 s; beyond that its claims are marked unverified. The same load then delayed the feed by 0.3 s. Four banks together can still fill the queries. [Decision](../decisions/payment-links.md).

**Test.** `processes/returns.rs`: `limit_the_queries_for_the_claims_of_one_sender`; `sender_budget.rs`.
