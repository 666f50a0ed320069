# A lack of descriptors discarded the loaded state, and each damaged id file cost a reload

**Found by** an independent model testing release 0.4.

**How it showed.** Two `EMFILE` in a row on an id file made a replica reload its whole state. With several damaged id files, it reloaded once for each.

**Cause.** Every failed read counted as damage, and execution had no answer to damage but a reload.

**Fix.** `IoError::is_transient` classifies the error for partitions, segments and images. Execution [waits](../decisions/execution-waits-for-files.md) for a transient error to end, or for the repair of a partition.

**Test.** `wait_for_a_transient_read_error_to_end` and `keep_the_loaded_state_while_each_damaged_partition_is_repaired` in `crates/node/state/tests/recovery/ids.rs`.
