# A replica could replace the export's list of pruned segments

**Found by** reading, after an export had failed with "cannot rename".

**Cause.** A replica writes `pruned-segments` at its first listing and when the file is lost, without the lock that exports and fetches hold. Both used `pruned-segments.tmp`.
Besides the failed rename, the replica's outdated list could replace one with a new entry, and two writes to that temporary file could damage the whole list.
The segments would be in the store, but count as gaps, raise `archive_incomplete` and be fetched again.

**Fix.** The replica takes that lock from its read to its write, and postpones the update while a command holds it.

**Other temporary files.** A fetch and a replica write a segment under different temporary names, the files beside the keys and the export's other lists get random ones, and the offline commands lock the data directory.
Two replicas' exports into one directory would share names, but each needs its own store. So did [two concurrent runs of `archive index-ids`](concurrent-index-ids-publishes-empty-file.md). A replica that loads its state still removes every `.tmp` file, so a command that is writing one then fails and must be repeated.
An export deletes a segment only after the rename, so that loses nothing.

**Test.** `write_no_pruned_list_during_an_export`.

**Cost.** An export that starts during a replica's first listing waits for it.
