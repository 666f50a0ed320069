# A rebuild forgot the ids that only the old index had

**Found by** reading, during the fix of [an index that confirmed a dropped payment](stale-index-confirms-dropped-payment.md).

**Showed as.** An index was idle for over seven days, and the operators pruned its last update. It was rebuilt, and its older ids could be paid again under a later date.
An index that had seen records which a reset dropped lost its pruned ids in the same way, and so did an open one whose `-shm` file was deleted or truncated.

**Cause.** An index that the history could not confirm was deleted, although only its outcomes were in doubt.

**Fix.** It is renamed, and [supplies the gaps](substitute-index-pays-twice.md) of its successor as unconfirmed entries, which are `too_old`. It is removed when the successor
has caught up. Only an index that contradicts a history without any reset is still deleted at once: that network has started again from its genesis file.

**Rejected.** Continuing in the same file: after a reset, other records have the same record indexes. Giving the first outcome: the write may have been dropped.

**Cost.** The space of both indexes during the rebuild.

**Tests.** `keep_the_ids_of_an_idle_index_that_the_archives_lack` and the two tests `keep_the_pruned_ids_of_an_index_*`.
