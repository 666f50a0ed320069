# An export took links to an old disk for copies

Found by an independent model tester of the operator's tools.

**How it showed.** After a disk replacement, segments that the store held only as symbolic links were recorded as pruned, and were gone with the old disk.

**Cause.** `is_link` returned false for any object whose local file was missing.

**Fix.** A symbolic link is always replaced with a copy first.

**Cost.** None.

**Tests.** `replace_links_to_an_old_disk_before_recording_gaps_as_pruned`.
