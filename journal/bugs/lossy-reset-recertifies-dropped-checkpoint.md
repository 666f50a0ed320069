# Surviving WALs certified a dropped checkpoint again

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** All states were restored from a backup, and five or more WALs survived. After a reset with `--accept-loss`, all replicas jumped to a dropped height and stayed in `transferring`, also after a restart or a second reset.
- **Cause.** Each replica repeated its last checkpoint vote at start. Commit votes, fast votes and peers' certificates from before the reset were ignored, but checkpoint votes were not. The WAL then kept the certificate, and a replica trusted its own WAL.
- **Fix.** No vote from before the reset is repeated or counted. The voting record keeps those votes, so the rules against conflicting signatures are unchanged. At start, the high block of the view proof and its logged ancestors show which certificates of the WAL are dropped, so a stopped network resumes. A peer's certificate for one of those ancestors is accepted, because the dropped one has replaced the plan's.
- **Siblings.** A state transfer took the highest checkpoint number, which a dropped state has; it now ranks by reset first, and refuses a state that the reset's block proves dropped. A replica that adopted a dropped certificate before it learned of the reset kept it as its commit target; it now discards its chain.
- **Rejected.** Erasing the old votes in `apply` helps neither a network that has already applied, nor against a peer that has stored the votes.
- **Cost.** A replica that did not approve and lacks committed blocks when it learns of a reset starts from a later certificate, which may take a state transfer.
- **Limit.** A replica that knows only blocks of the reset above the dropped height cannot prove a state dropped. If it fetches one, it finds the fork at the next block or transfers again.
- **Tests.** `crates/testkit/tests/ordering/dropped_history.rs`: `resume_with_wals_that_have_signed_a_dropped_checkpoint`, `resume_from_wals_that_hold_a_dropped_certificate`, `transfer_no_dropped_state_from_a_replica_that_missed_the_reset`, `discard_dropped_certificates_that_arrive_before_the_reset`.
