# No statement could be read over a 20 Mbit/s link

**Found by** an independent model tester of the clients.

**How it showed.** A statement of 60,000 transfers always ended with a timeout, and so did a payment behind the pages of an index rebuild.

**Cause.** Each round asked seven replicas for eight full pages, 28 MiB, which had to arrive within one timeout. Unanswered queries were signed again, which tripled that.

**Fix.** A reader starts with 1,000 entries per round. It doubles them while a round takes little longer than its fastest one, and halves them when rounds
queue or reach the time at which a query is signed again. A timeout is an error only if no page of the round arrived. Cost: five rounds until eight full pages.

**Test.** `read_all_pages_over_a_link_that_cannot_carry_eight_within_the_timeout` in `crates/client/tests/client.rs`.
