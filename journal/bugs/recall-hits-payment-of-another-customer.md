# One customer's recall was delivered as a recall of another customer's payment

**Found by** an independent model testing release 0.4: the second of two pain.001 with equal `MsgId` and `EndToEndId` was `RJCT AM05`, and its recall named the first.

**Cause.** A recall compared only the amount, and ignored the markers that rejected payments leave.

**Fix.** A recall goes through [the resolver](../decisions/payment-resolver.md), as a pacs.028 does. A contradiction is `PDNG AG09`, and a recall that fits both payments `PDNG AM05`.
A conflict marker now has the fingerprints of its payment, so the first customer's recall still succeeds if it states that debtor.

**Test.** `recall_no_payment_that_has_taken_the_id_of_the_named_one`.

The second payment is still rejected. An id that hashes the debtor's account would pay a resend again whose account is written differently.
