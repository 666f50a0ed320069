# An expired proposal was enacted again

**Found by** an independent model tester of the ledger.

**Showed as.** A `fund` was enacted, expired and left the retention. A quorum approved its id with a later expiry, and the money was created again
unless an id index checked the id.

**Cause.** The ledger kept a proposal only until its expiry, and took any unknown, unexpired proposal for new. Both dates are under the approvers' control.

**Fix.** The record of every proposal is copied to the end of the history for good. That removed the second horizon, its event, and the rule for a repeat with a
later expiry. What left under earlier rules is stopped by the old horizon, now also through the time inside a UUIDv7. At first that time was also compared with the genesis time, which refused ids that
only resemble a UUIDv7; the cluster's check against the model found it (`enact_a_proposal_whose_id_has_a_time_before_genesis`).

**Rejected.** A maximum validity: it does not stop a later `created_at`. A table of ids: it changes the root and the image of the tables.

**Cost.** About 600 bytes of state and memory per proposal, and one record per proposal and retention. Only a quorum can add one.

**Tests.** `enact_no_forgotten_proposal_again_that_is_approved_with_a_later_expiry` and `enact_no_redated_proposal_again_that_left_the_retention_under_version_2`.
