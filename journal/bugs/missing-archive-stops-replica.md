# A missing archive stopped the replica

Found by earlier reviews of the state crate, and left as a known issue.

**How it showed.** A replica exited when its archive linked to a missing mount, at start or while running, and when the archive was removed during a load. Seven operators' archives on unreliable mounts could so cost the quorum, although voting needs no archive.

**Cause.** Only "not found" below the directory was tolerated, and only after the load. Creating the directory over a dangling link fails with another error.

**Fix.** An error below the archive is not fatal while its file system is unavailable, whatever the error is. The replica then does what it does for a hung mount: it raises `archive_incomplete`, withdraws its listing and keeps expired segments in the state. Opening the data directory no longer enters an existing archive entry without a timeout.

**A sibling.** Under load a hung archive still ended the replica: writing the index of a new segment first removes any old one from the archive, and that timeout was fatal. Index files now follow the same rule.

**Left as it is.** A failed write to an archive that is available still stops the replica. A damaged page that execution reads still reloads the whole state, which costs time but no answer.

**Cost.** The state grows while the archive is away; `disk_space` warns of that.

**Tests.** `keep_running_and_restart_while_the_archive_links_to_a_missing_mount`, `restore_an_archive_that_is_removed_during_a_load`, `index_new_segments_while_the_archive_hangs`.
