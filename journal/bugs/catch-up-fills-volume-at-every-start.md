# A catch-up filled the volume with intermediate id files

**Found by** an independent model testing release 0.4.

**How it showed.** After an outage a replica exited with `No space left on device` at every start. It held 43 MB of id files, and its target needed 20 MB.

**Cause.** A load kept the partitions of every step that it replayed, and could remove none until it knew the target's manifest. Its estimate also omitted unwritten partitions, and the space of the stored index.

**Fix.** Each replayed step removes what the step before it made and it has dropped. When space is short, the load makes no steps and fetches the manifest at once. The estimates count both omitted parts.

**Test.** `keep_only_the_first_and_the_last_index_of_replayed_steps` and `fetch_the_index_instead_of_making_its_steps_when_space_is_short` in `crates/node/state/tests/recovery/ids.rs`.

**Cost.** With less than `low_disk_bytes` free, a catch-up fetches the new partitions instead of computing them.
