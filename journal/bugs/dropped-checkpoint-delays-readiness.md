# A dropped checkpoint kept a replica from becoming ready

- **Found by** a developer's reading of the ordering stage, and reproduced in the simulator.
- **Symptom.** A replica completed its handshake before a lossy reset, and was still loading when it missed that reset. It caught up with the new chain, but stayed in `catching_up`. By reading, that lasts until the new chain has as many checkpoints as the dropped one.
- **Cause.** Readiness compared checkpoint numbers, which a reset reuses. The requirement was cleared only if the replica knew no stable certificate when it learned of the reset.
- **Fix.** It compares the reset number first.
- **Cost.** None.
- **Test.** `become_ready_after_a_reset_that_dropped_the_checkpoint_of_the_handshake`.
