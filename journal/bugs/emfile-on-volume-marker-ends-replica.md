# A descriptor shortage of 20 ms ended a replica with an archive

**Found by** an independent model, on real processes. 16a180a0 was incomplete.

**How it showed.** With `RLIMIT_NOFILE` at 0 for every other 20 ms, the replica exited within 4 s: `cannot read archive.volume`.

**Cause.** The check of the volume marker before each call on the archive bypassed `RetryingFileSystem`.

**Fix.** It is repeated in the same way. The replica then outlasted the script's 40 s.

**Test.** `read_the_volume_marker_again_after_a_shortage_of_descriptors`.
