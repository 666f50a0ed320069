# A view reset was called lossless for a state that no replica could load

Found by an independent model tester of the operator's tools.

**How it showed.** The only replica with the newest state had one damaged byte. The plan was `is_lossless true`, and all seven replicas then waited for that page.

**Cause.** `report` claimed the state after it had verified only `checkpoint` and `segment-roots`.

**Fix.** `report` verifies an image and every retained segment, and otherwise omits the state. `approve` repeats that and refuses if the report differs. It renames the checkpoint file of an omitted state: replicas with empty disks would take its certificate as their target.

**Cost.** Both steps read the whole state. [A later fix](reset-omits-repairable-state.md) combines states that are damaged in different files.

**Tests.** `resume_without_a_stored_state_that_is_damaged`.
