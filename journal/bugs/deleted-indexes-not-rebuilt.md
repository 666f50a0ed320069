# Deleted span indexes waited for a restart

**Found by** an independent model tester of the state. After all index files of a running replica were deleted, queries rebuilt those of
segments, but no index of a span came back.

**Cause.** The backlog was listed only at a load and after damage. An absent file set no flag.

**Fix.** The index stage lists the files every 5 s, or at 1 ms per file. A flag for absent files would have missed those that no query
needs. A temporary index file that is deleted while it is written no longer stops the replica; that path has no test.

**Test.** `rebuild_indexes_that_are_deleted_from_a_running_replica` in `crates/state/tests/recovery/indexes.rs`.
