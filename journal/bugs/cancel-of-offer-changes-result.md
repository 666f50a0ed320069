# The result of cancelling a pending offer changed when the offer ended

**Found by** an independent test on real processes.

**How it showed.** The cancellation was `unknown_payment`. After the acceptance, its repeat and its look-up were `already_settled`.

**Cause.** The SDK replaces a recorded `unknown_payment` with the end of an earlier target, because the ledger may have forgotten that end. For a queued transfer this is right:
the cancellation would have succeeded before the end. A pending offer is `unknown_payment` too, so its end may follow the cancellation.

**Fix.** For an offer, the SDK reads the record of its end, and uses it only if it precedes the cancellation. That costs one more look-up and a query, only for a cancellation of an offer.

**Test.** `keep_the_result_of_a_cancellation_after_its_offer_has_ended`.
