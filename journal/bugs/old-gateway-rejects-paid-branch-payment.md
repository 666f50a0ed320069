# A 0.4 gateway rejected a payment that the new one had paid

**Found by** an independent model testing this version's fixes.

**How it showed.** Two branches of one institution used one `TxId`. The new gateway settled both, and a 0.4 gateway of the same bank answered the second's resend with `RJCT AM05`.

**Cause.** A regression of [the fix for branches](agents-with-one-bic-prefix-cannot-share-id.md): 0.4 never looks up a branch id.

**Fix.** Branch ids are sent only in a network whose genesis file 0.4 cannot read. Elsewhere the payment is `PDNG AM05` and needs a UETR. Activated rules would not do, because 0.4 gateways keep working under them.

**Test.** `send_no_payment_of_a_second_branch_that_a_gateway_of_release_0_4_would_reject`.
