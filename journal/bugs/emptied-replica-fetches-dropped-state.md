# An emptied replica fetched a dropped state and stopped with `fork`

- **Found by** an independent model tester of the reset fixes.
- **Symptom.** After a lossy reset, an emptied replica and one that had kept the dropped state started 15 s before the approvers. The emptied one raised `fork`, even if its transfer had never completed.
- **Causes.** After 3 s the loader took a single peer's checkpoint as its target. And a target became the certified state as soon as its roots had arrived, so the next target was checked against it as if it were the replica's own.
- **Fix.** Even after the timeout, a peer's checkpoint needs the answers of f peers. At most f replicas have not approved, this one included, so ordering can learn the reset from one of those peers.
  The loader remembers the replica's own state. It returns to it when the reset proves a peer's target dropped, or when a peer shows a state of a later reset. Only the own state can be a fork.
- **On real processes.** The emptied replica raised `fork` before the fix. With it, it was ready together with the approvers, also when one approver had started with it.
- **What failed.** Requiring f+1 peers ended transfers from the only two reachable ones, which `keep_several_requests_in_flight_to_a_distant_peer` needs.
- **Cost.** A replica that reaches fewer than f peers starts no transfer.
- **Left open, and [fixed later](fetched-dropped-state-raises-fork.md).** If the whole transfer ends before ordering has learned the reset from the approver, and no later checkpoint exists yet, the dropped state is stored and raises `fork`.
  A stored state does not record that it came from a peer, so it counts as the replica's own. The expected failure is `replace_a_dropped_state_whose_transfer_ended_before_the_reset_was_known`.
- **Tests.** `fetch_no_state_that_only_one_peer_has_offered`, `replace_an_unfinished_target_by_a_state_of_a_later_reset`, `abandon_an_unfinished_target_that_a_reset_proves_dropped`.
