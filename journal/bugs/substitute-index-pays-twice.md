# A substitute id index paid an old id again

**Found by** an independent model tester of the id index.

**Showed as.** An id was paid, and its segment pruned nine days later. With the index's volume full, the id was paid again under a later
date, although the intact index had it.

**Cause.** An index that cannot be opened or written is replaced by one in the next directory. That was built from the archives alone, and skipped
a gap older than seven days. The same held for `fallback-N`, and for the first index when it came back after the substitute had been in use.

**Fix.** The code that took a gap from the index of version 1 now takes it from any other index of the bank in the candidate directories. It opens them read-only,
without a `-shm` file if that cannot be written. An existing file that cannot be read stops the update, with its path in the log. A skip also no longer carries over
to a database that replaces the current one during an update.

**Rejected.** Refusing every gap in a substitute: any network that prunes would stop paying on a full volume. Copying the first file: it does not cover the return to the first directory.

**Cost.** The other index is read twice, only if the archives have a gap that it covers.

**Tests.** `take_pruned_ids_from_an_index_that_is_not_writable`, `take_pruned_ids_from_a_former_substitute` and `skip_no_gap_while_another_index_is_unreadable`.
