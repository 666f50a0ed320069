# `archive index-ids` filled the volume of the running replica

**Found by** an independent model testing release 0.4.

**How it showed.** The command wrote until no space was left, and all four replicas exited.

**Cause.** Only `archive fetch` read the free space.

**Fix.** `Directory::check_free_space` is the one check, and `replace_file` calls it. `index-ids` also extrapolates its first 16 segments and refuses before it writes. A backup and an export had the same mistake when their destination shared the volume of the state or the log.

**Test.** `leave_the_reserved_space_to_the_replica` in `crates/node/state/tests/recovery/ids.rs`, and `leave_low_disk_bytes_on_the_volume_of_a_replica` in `crates/tools/cli/tests/processes/formats/id_import.rs`.

**Cost.** A backup or an export without pruning to the replica's own volume now needs `low_disk_bytes`, 2 GB by default, beyond its size.
