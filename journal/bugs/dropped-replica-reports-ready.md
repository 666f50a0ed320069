# A replica that missed a lossy reset reported `ready`

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A replica that was down during a lossy reset started on its old directory. It was `ready` at the dropped height without voting or executing, so `can-stop` permitted a stop that halted commits.
- **Cause.** Every readiness check looked for a replica below the commits. This one was above them, on another branch.
- **Fix.** A certified block of a later reset that is not above the state's last block proves the state dropped. The execution feed then closes: the replica is `not_executing`, raises `fork`, and executes and answers nothing. If the view proof is already above its height, it is behind like any other replica, and a state transfer replaces its state.
- **Cost.** None. The operator still has to empty the data directory.
- **Test.** `report_a_fork_on_a_replica_that_missed_a_lossy_reset` in `crates/testkit/tests/ordering/dropped_history.rs`.
