# A second lossy reset imposed again what the operators had lifted after the first

**Found by** an independent model tester, in a check of clients' records with two lossy resets.

**Symptom.** The first reset imposed a dropped `replace-keys`, suspension and `release-holds`. The operators gave a new key and lifted the suspension, and the bank created a hold.
A second reset, which dropped no write, revoked the new key, suspended the bank and released the hold.

**Cause.** Saved approvals count until their proposal expires, and execution skipped only proposals with an operators' write. One that a reset has imposed has none.

**Fix.** From rules 5 on, a reset records `ProposalCarried` for each proposal that it carries, even if that applies to nothing, and a new table keeps the ids.
Later resets skip them. A submission of one is `proposal_expired`: otherwise it could take effect, be dropped, and not be imposed.

**Rejected.** Skipping every proposal dated before an earlier reset's reports: one that was enacted only after that reset would be lost.
Letting the plan omit them, which would work under rules 4: the plan cannot verify the kept history, so one false report could revive a stolen key. So the bug remains for a first reset under rules 4.

**Tests.** `repeat_no_restriction_that_was_lifted_after_an_earlier_reset`, `enact_no_proposal_that_an_earlier_reset_has_carried`.
`repeat_no_restriction_that_was_lifted_after_a_reset_under_rules_4` is an expected failure.

**Cost.** One record and 32 bytes of state per carried proposal, and a scan of that table per approved proposal.
