# A view reset skipped or refused a damaged state of an earlier epoch

Found by an independent model testing the reset from observers and retired replicas.

**Cause.** Files were combined only by running replicas, which exchange none of an earlier epoch.

**Fix.** The plan ranks intact and split states of all epochs together. `approve` completes an earlier one from its own files and the copies beside the reports, verifies it whole, and installs it. A voter's report comes with such a copy too.

On real processes, a voter with the newest backup and a damaged segment, beside three with an older one, keeps every transfer. Its own `approve` first asks for a backup of another voter.

**Tests.** `keep_the_transfers_of_a_retired_replica_with_a_damaged_segment`, `complete_a_damaged_state_from_two_epochs_before`.
