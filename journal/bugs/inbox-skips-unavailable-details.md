# The inbox advanced past details that were only unreachable

**Found by** an independent model testing release 0.4.

**How it showed.** Two of four replicas were refilling details, and the bank could not reach the other two. `inbox` exited with 0, and 300 of 320 messages lacked their parties. The CSV statement omitted their remittance text without a sign.

**Cause.** `decode_details` took `history_unavailable`, which the SDK reports after a timeout once f+1 replicas lack the details, as a fact about the payment.

**Fix.** That error fails the page, so no cursor advances. Details are given up only if 2f+1 replicas have pruned them, or if every replica has answered without them (`QueryError::LOST_DETAILS`). The suggested 2f+1 is not enough: a reply does not tell a refill from a loss, and one holder suffices. `payment get` has no cursor, and still shows the state with `details_error`.

**Cost.** If no replica has a payment's details and one is down, the bank's feed waits for that replica or its replacement.

**Test.** `report_details_as_lost_only_if_every_replica_lacks_them`, `pass_no_details_that_a_later_read_may_find`.
