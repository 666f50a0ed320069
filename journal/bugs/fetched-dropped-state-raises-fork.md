# A completely fetched state that a reset had dropped raised `fork`

- **Found by** the fix of [the earlier case](emptied-replica-fetches-dropped-state.md), which left it as an expected failure.
- **Symptom.** After a lossy reset, an emptied replica finished fetching the dropped state from a peer before it learned of the reset. It then stopped with `fork`.
- **Cause.** A stored state did not record that it came from a peer, so it counted as the replica's own.
- **Fix.** A state transfer leaves the marker file `fetched`. If a reset proves such a state dropped, the replica fetches again (`StateCommand::Refetch`).
- **Test.** `replace_a_dropped_state_whose_transfer_ended_before_the_reset_was_known`.
