# An enacted proposal was `too_old` on a retry

**Found by** an independent model tester of the clients' record. After the retention, submitting an enacted `fund` again gave `too_old`, which invites a second one.

**Cause.** Both `governance submit` and the gateway bypassed the id index, because the horizon prevents a second execution. It does not give the first outcome.

**Fix.** Until its expiry the ledger [keeps the proposal](proposal-too-old-before-expiry.md). Both ask the id index, and send the proposal without it if it is
behind, so that a gap cannot stop the revocation of a key.

The first fix asked the index only after `too_old`. An independent model tester then saw that a forgotten proposal, approved again with a later expiry, was new to the
ledger and was enacted. That reproduced.

**Tests.** `answer_an_expired_proposal_with_its_first_outcome` and `enact_no_expired_proposal_again_that_is_approved_with_a_later_expiry`.
