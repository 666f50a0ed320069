# `replica init` as root left the opening state to root

**Found by** an independent model tester of the set-up. The owner's replica exited with `Permission denied`.

**Cause.** The state is written in a temporary directory and linked from there. Unlike other directories, a temporary one did not take its parent's owner, so neither did its files.

**Fix.** `create_temporary_directory` sets the owner as the other functions do.

**Test.** `initialize_replica_for_owner_of_its_directory`.
