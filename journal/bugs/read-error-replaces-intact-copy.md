# A transient read error made a command replace an intact copy with less

**Found by** an independent model tester, by reading the export. The other two cases were found by searching for the same mistake.

**How it showed.** With `EIO` injected by `strace`:

- `archive export` replaced a store's complete details object with the replica's incomplete details. The lost ones may have had no other copy of that operator.
- `archive fetch` replaced the replica's complete details file with a store's incomplete one.
- `backup create` could not read the earlier checkpoint, and removed that backup's files as leftovers before it copied. An interruption then left no usable backup.

**Cause.** An unreadable file counted as empty. That is harmless only where its replacement is complete, as a verified segment always is.

**Fix.** Only complete details replace an unreadable file. Otherwise the export fails for that segment and prunes nothing of it, and the fetch tries its next source.
A fetch merges the file that it replaces from one successful read. A backup whose checkpoint or id manifest is unreadable is cleaned up only after the copy.

**Cost.** Incomplete details do not replace a file that stays unreadable until the operator removes it. A backup over a damaged checkpoint needs space for both.

**Left as it is.** A backup or restore still replaces an unreadable checkpoint without knowing whether that was newer, because this is how a damaged one is repaired.
A details file that is copied after an error loses the sectors that fail in two reads.

**Tests.** `export_only_complete_details_over_an_unreadable_object`, `fetch_only_complete_details_over_an_unreadable_file` and
`keep_a_backup_whose_checkpoint_is_unreadable_until_it_is_replaced` failed before the fix.
