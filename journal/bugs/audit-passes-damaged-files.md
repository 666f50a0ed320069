# The audit passed a backup that could not be restored

Found by an independent model tester of the operator's tools.

**How it showed.** With a damaged or deleted image, a damaged segment that a store also had, or a store of empty files, `audit` exited with 0. The restore or the fetch then failed.

**Cause.** It read the first intact copy of each segment, and at most one image.

**Fix.** It verifies every image that has a file and every copy of every segment, with the exact length of a sealed one. `state` must hold an image and each retained segment, unless a running replica has since stored a checkpoint that no longer needs it.

**Cost.** Each copy is read, so an audit of an archive and its store reads twice as much.

**Tests.** `audit_every_copy_and_every_file_that_a_restore_needs`.
