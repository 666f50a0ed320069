# An export failed beside another one

**Found by** an independent model tester of the operator's tools.

**How it showed.** A manual export during a pass of the service failed in 12 of 14 runs, on a temporary file that the other had renamed.

**Cause.** Both used the same temporary names, and each wrote `pruned-segments` from its own memory.

**Fix.** Each pass of an export, and each fetch, locks the state directory, and waits with a message if another has it. The replica no longer exits if an export renames the temporary list first.

**Cost.** A long fetch delays the export.

**Test.** `wait_for_another_export_or_fetch_of_the_same_replica`. The replica's side has none.
