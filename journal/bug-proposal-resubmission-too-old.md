# An enacted proposal was `too_old` on a retry

**Found by** an independent model tester of the clients' record. After the retention, submitting an enacted `fund` again gave `too_old`, which invites a second one.

**Cause.** Both `governance submit` and the gateway bypassed the id index, because the horizon prevents a second execution. It does not give the first outcome.

**Fix.** Until its expiry the ledger [keeps the proposal](bug-proposal-too-old-before-expiry.md). After `too_old` both ask the id index. They do not ask
it first, because an index that is behind would then stop a new proposal, even the revocation of a key.

**Test.** `answer_an_expired_proposal_with_its_first_outcome`.
