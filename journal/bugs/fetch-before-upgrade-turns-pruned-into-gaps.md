# A fetch beside an earlier replica turned pruned segments into gaps

**Found by** an independent model testing release 0.4.

**How it showed.** After `archive fetch --from-segment 20` beside a replica of format 3, segments 0 to 19 counted as missing.

**Cause.** The command wrote `pruned-segments` at version 4. The replica took that for no list, and replaced it with an empty one.

**Fix.** A fetch or an export writes the earlier version while the checkpoint file has an earlier format and the list has not been raised.

**Test.** `keep_the_list_of_pruned_segments_readable_to_a_replica_of_format_3` in `crates/tools/cli/tests/processes/formats/id_import.rs`.
