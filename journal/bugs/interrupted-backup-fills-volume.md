# An interrupted backup filled its volume for every later run

**Found by** an independent model tester of the operator's tools.

**How it showed.** After one killed `backup create`, each later run failed with ENOSPC on a volume of 2.7 times the state.

**Cause.** Obsolete files were removed only after a complete copy, and those of the killed run belonged to neither checkpoint.

**Fix.** A run first removes the segments and images that neither the earlier checkpoint nor the new one needs.

**Test.** `remove_the_files_of_an_interrupted_backup_before_the_next_copy`.
