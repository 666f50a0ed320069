# A view reset ignored the only intact `segment-roots`

- **Found by** an independent model tester of the operator's tools, and by a developer's repeated resets on real processes, each after a kill under load and with files removed from the three survivors.
- **Symptom.** The only survivor with a checkpoint file lacked `segment-roots`, and the one that had that file lacked its checkpoint. `plan` failed with "no replica has a certified state", although each file was intact on some replica.
- **Cause.** A report had only the roots that its own or its withdrawn checkpoint certified. The plan completes them from segment files, but expired segments have none in the state.
- **Fix.** A report also has the rest of `segment-roots`. The plan checks any candidate against the certificate's `sealed_root`, as before.
- **On real processes.** The same damage then gave a lossless plan, and the network resumed.
- **Cost.** 32 bytes per such root.
- **Test.** `complete_a_state_with_the_roots_of_a_replica_without_a_checkpoint_file`.
