# A full volume under the id index stopped a bank's payments

- **Found by** an independent model tester of the SDK.
- **Symptom:** Every payment was `index_behind`, although the other default directories were writable.
- **Cause:** The store left a database only for damage or a lock.
- **Fix:** After a failed write (full, over quota, read-only, I/O error) it keeps the files and continues in the next directory, and last in memory. The substitute skips no discarded records, because the files may have those ids.
- **Cost:** A rebuild. A network without archives stays `index_behind` until the volume has space and the process restarts. An index in memory still stops at 1 GiB.
- **Test:** `continue_in_the_next_directory_if_the_volume_is_full`, which fails with `DiskFull` without the change of directory.
