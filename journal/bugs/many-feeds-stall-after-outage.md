# Many feeds on one gateway kept stalling after an outage

**Found by** an independent model tester of the clients.

**How it showed.** After a 5 s outage, 250 feeds had gaps of up to 27 s for the next 90 s.

**Cause.** The feeds share a subscription, but each had its own renewal timer. Silence made all renew at once, most renewals were `throttled`, and
those displaced the one live attempt from the table and synchronized the timers again.

**Fix.** One timer per client, with at least 500 ms between renewals, so that the 64 attempts in the table span a request's lifetime. Cost: a feed that
joins others waits up to 500 ms for its first page.

**Test.** `share_the_renewals_of_a_subscription_among_feeds` in `crates/client/tests/client.rs`: 1,000 feeds signed 1,000 subscriptions before.
