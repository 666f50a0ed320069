# A lossy reset forgot the revocation of a key that it had dropped too

**Found by** an independent model testing release 0.4.

**Symptom.** One operator submitted a dropped delegation again with its first approvals, and the revoked key created money. Likewise a dropped reinstatement could undo a later suspension.

**Cause.** A restriction of an unknown key left no record, and the approvals of a dropped proposal stayed valid.

**Fix.** Under rules 5 the reset revokes an unknown or retired key too. A proposal that may grant a permission is `proposal_expired` if it was created before the reports. See [the decision](../decisions/reset-sources.md).

**Test.** `refuse_a_revoked_key_that_only_the_dropped_history_has_added`, `lift_no_restriction_with_approvals_from_before_a_lossy_reset`, `settle_nothing_of_a_retired_key_whose_revocation_a_view_reset_repeats`.

**Cost.** Those proposals need new approvals.
