# Banks whose BICs share eight characters could not share a `TxId`

**Found by** an independent model testing release 0.4: the payment of `AAAADEF1S02` was `RJCT AM05` after `AAAADEF1M01` had used its id.

**Cause.** The stored key of an agent hashes only the institution.

**Fix.** The key stays, because a 0.4 gateway would take a longer one for another agent and pay a resend again. The branch code follows it in two fingerprints, and a conflict within one institution leads to a branch id.
The fingerprint of `DbtrAgt` could not do this: it also differs if a resend adds a name. A payment stays `PDNG AM05` if 0.4 stored the first one for an indirect participant, or [could reject this one](old-gateway-rejects-paid-branch-payment.md), or if it equals the first apart from an omitted branch code.

**Test.** `settle_equal_ids_of_agents_that_differ_only_in_the_branch_code`.

**Cost.** 8 bytes for each payment of an indirect participant or a branch. A 0.4 gateway notes its resend as `duplicate:`, and a 0.4 receiver finds a payment with a branch id only by the identifiers of its inbox.
