# Sending a future-dated payment under the current date paid twice

**Found by** an independent model tester of the clients and connectors. Format version 2 has none of the four.

**Showed as.**
- A regenerated message got `ACSC` as a duplicate on day 5, and was paid when it was sent unchanged on day 9.
- A payment that was created and due before the genesis file was paid, although the predecessor may have paid it.
- A due payment executed after the later ones of its file, which took its funds.
- Of 200 concurrent due payments, 179 were `too_old` after 10 s, because each updated the index under one lock.

**Cause.** The [first fix](iso-future-payment-too-old.md) for future-dated payments overrode the ledger's `too_old`. It took an id that
the index lacks for unused, but the index has no tombstones and nothing from before genesis.

**Fix.** That fix is undone: a payment always has the date of its message. The old bug moved no wrong money.

**Tests.** `settle_no_future_dated_payment_that_is_dated_behind_the_horizon` and `settle_no_future_dated_payment_from_before_genesis`.
