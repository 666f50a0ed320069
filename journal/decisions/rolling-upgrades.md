# Rolling upgrades

## Problem

Every release so far stopped all replicas, and its first start ruled out a rollback. A program proposed and voted for its own newest rules (`RulesVersion::CURRENT`), so two releases could not share a quorum.
[The runbook](../../docs/runbook.md#upgrade) describes the result.

## Choices

| Choice | Why | Rejected |
|---|---|---|
| The rules are a field of `ReplicaChange` and of `Committee`, as a plain number | The seal, the proof, the view reset and every verifier handle it unchanged. An old program verifies the proof of rules that it lacks, and so knows why it stops | A second sealing action. An enum, which an old program cannot decode |
| An old program accepts the activation, signs the sealed state, stores the proof and exits | Execution must not depend on the program. The stored proof stops its next start before it opens the WAL or the state | Refusing in the ledger, which forks the old replicas from the new |
| The submitter asks every voter for its newest rules | A refusal sends nothing, so the approvals stay usable | Signed statements of the replicas in the write. They go stale by a rollback just the same, and a recorded rejection uses up the proposal |
| All voters must have the rules, unless `--max-stopped` permits up to f | With only 2f+1 claims, f of them may be lies, and the network would stop until more upgrade | A quorum plus a margin |
| The next release of the tests is `heronfield-next`, which calls `RulesVersion::define_next` and `offer_next_wire_version` | It costs one more link | A Cargo feature, which a workspace build unifies into the shipped binary. A `cfg`, which compiles the workspace twice |
| Each new replica key signs the three public keys, and approvers check that | A proof of one key alone can be copied from a published descriptor | Proofs in the ledger: 192 bytes per member in every epoch proof, for what 2f+1 approvals already attest |

At first only the submitter ran that check. [Each approver now does too](safe-changes.md).

## `chaos`

A change runs on a thread beside the schedule. A blocking action could not be hit by a fault between its commands, and would wait for good for replicas that only a later row starts.
A replacement ends with `replica can-stop` for the old replica, as the procedure does. Being ready does not imply having the payment details.

Three things in the harness assumed one epoch: the checker took the operators' writes for unexplained ones, it verified signatures under the genesis keys (so a conflict in a later epoch counted as a forgery
and blamed nobody), and Byzantine behaviors signed for epoch 0. A view spans epochs, so a statement's epoch is now the one in which its signature verifies.

One set of runs stalled at the first change. The cause was a stale `heronfield` beside a newer testkit, with another encoding of the proposal: `cargo test --test cluster` does not rebuild it.

## Measured

One run each, with debug builds on a machine with a load average of 100 to 200 on 32 cores. No call was unanswered, and no check failed.

| Schedule | Banks, transfers/s, round trip | Longest commit gap |
|---|---|---|
| `replace-all`, shipped binary, `payments` | 200, 3,000, 20 ms | 163 ms |
| `rotate-all`, shipped binary | 200, 3,000, 20 ms | 357 ms |
| `upgrade-all`, with the activation | 200, 3,000, 20 ms | 138 ms |
| `replace-all`, shipped binary; the load ended near the last replacement | 1,800, 20,000, 20 ms | 321 ms |
| `upgrade-all`, from the shipped binary | 1,800, 20,000, 20 ms | 240 ms; one bank waited 1,333 ms |
| `replace-all-liar`, `payments` | 50, 1,000, 10 ms | 241 ms |
| `replace-all-power-loss`, `payments` | 50, 1,000, 10 ms | 1,874 ms, which includes the restart of all seven |

Ten random schedules of five changes, with power losses and mostly a liar, gave no wrong answer. Three of them, and the logs of the runs, showed [two races with the epoch proof](../bugs/join-before-the-epoch-proof.md). Those three passed after the fixes.
In two others a liar took 12 s to become ready after a restart, which was its own behavior: it stayed silent, or dropped the handshake's answers.

A first test waited for evidence against one equivocating leader, and timed out once. Its followers split three to three, so none need see both blocks. The test now signs the conflict itself.

## Not built

- The simulator activates no rules, because the next version is global to a process. It runs the same epoch change for other causes.
- The gateway answers a change as soon as the ledger accepts it. Only `governance submit` waits for its epoch.
- No test has a bank with the next wire version. Its dialer is the one that replicas use.
