# One lost page write in the id index paid an id again

**Found by** a model's review of the libraries' guarantees: SQLite does not detect a lost write.

**Showed as.** One page of the `buckets` table was reverted, and an expired id was paid again under a later date.

**Cause and fix** are those of [the restored index](restored-id-index-pays-twice.md).

**Test.** `hide_no_id_after_lost_page_write` reverts every page in turn. It failed before the fix.
