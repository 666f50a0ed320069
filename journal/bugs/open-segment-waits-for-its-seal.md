# A damaged open segment was repaired only once it was sealed

**Found by** one simulator seed.

**How it showed.** The details stage verifies payment details against their records. With the open segment damaged too, it could not refill them until 262,144 records had sealed that segment, which on an idle network is never.

**Cause.** A repair replaces a file by certified pages from the peers. The open segment has records that no certificate covers yet, and a writer that holds its file.

**Fix.** The writer keeps the whole open segment in memory, about 22 MB, where it had kept the last sector. On a report of damage it replaces the file from there, which needs no peer.

**Rejected.** Fetching the certified part: the records after it would still have to come from memory, and the cache of recent records may be configured to hold none.

**Test.** `repair_the_open_segment_and_refill_its_details_without_any_load` replaces the test that waited for the seal.
