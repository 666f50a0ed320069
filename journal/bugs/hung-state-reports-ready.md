# A replica whose state could not sync stayed `ready`

- **Found by** an independent model tester of the operator's tools, as a suspicion; the cause was then read from the code.
- **Symptom.** A replica whose `state` directory hung was `ready`, and `can-stop` counted it.
- **Cause.** Execution reports progress for 64 checkpoints without a sync, which is long on an idle ledger. The replica signs none of them, so with two others stopped no checkpoint becomes stable.
- **Fix.** The phase is `not_executing` once the state has synced no checkpoint for 4 s while a later one is stable. Only the status changes; the replica keeps voting.
- **Limit.** If the history syncs and only the checkpoint file cannot be replaced, the replica still signs. It stays `ready` and raises `checkpoint_not_stored`.
- **Test.** `report_not_executing_while_the_state_syncs_no_checkpoint` in `crates/testkit/tests/ordering/storage_lag.rs`.
