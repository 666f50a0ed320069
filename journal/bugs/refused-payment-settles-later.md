# A payment settled after it was refused as late

**Found by** an independent model tester of the clients and connectors.

**Showed as.** With the bank's clock 5 s ahead and the leader paused, a payment was reported as not sent because `TillTm` had passed, and was then paid.

**Cause.** The first attempt was still in flight. It had expired by the bank's clock, but not by the ledger's, and the refusal took the `not_found` of a
plain look-up as final. The [fix of `not_found`](not-found-not-final.md) covered only single calls.

**Fix.** Before such a refusal is reported, the ledger's time must have passed the deadline, and the payment is looked up again. If that fails,
the outcome is unknown. The wait comes after the rest of the document, so that it cannot cost other payments their deadlines.

**Cost.** Two more requests for a document with a late payment.

**Test.** `execute_no_request_for_a_payment_after_it_is_refused_as_late`.
