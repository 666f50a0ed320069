# A return overtook an earlier one of the same payment

**Found** while checking the lead of an independent model tester that the returns of one pacs.004 run concurrently. They do, but an order is promised only among the messages about one payment.

**Symptom.** The details that the first of two returns of a payment needed could not be read. It was `PDNG`, and the second one settled with its smaller amount, which excludes the first for good.

**Cause.** An action waited only for one that had been resolved, was in its chunk of 512, and had failed in a call rather than a query.

**Fix.** Any action without an outcome gives its error to the document's later ones that state the same payment.

**Test.** `send_no_action_before_an_earlier_one_of_its_payment_has_an_outcome`. It covers the resolution, but not the boundary of a chunk.
