# A hung archive ended a replica under load

Found by an independent model tester of the operator's tools.

**How it showed.** With the archive's file server stopped, the replica exited at the next sealed segment, and a restart blocked before it opened a port.

**Cause.** The removal of an old index from the archive took the new timeout for a failed write.

**Fix.** [A missing archive](missing-archive-stops-replica.md) has the fix of both. Its siblings: an index that cannot be read in time counts as missing instead of damaged, so it is not discarded; the errors of a lost server (`ENOTCONN`, `ESTALE` and others) count like a timeout, even if the mount is back a moment later; indexing resumes when the archive does; and a start waits 1 s at most for the archive's mode.

**Cost.** The state grows while the archive is away, since expired segments cannot be replaced. A mount that answers every call slowly, but within the timeout, still delays the storing of checkpoints.

**Tests.** `index_new_segments_while_the_archive_hangs`, `start_serve_metrics_and_stop_without_waiting_for_the_archive`.
