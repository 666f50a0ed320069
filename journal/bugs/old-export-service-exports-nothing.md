# An export service of the earlier release kept running and exported nothing

**Found by** an independent model testing release 0.4.

**How it showed.** After the upgrade, `archive export --follow` logged an unsupported format at every pass and never exited.

**Cause.** It treated every error as one that a later pass may overcome, and no upgrade procedure restarted it.

**Fix.** It exits when the replica has a format or rules that it lacks. That cannot change a program already released, so the upgrade procedures also restart the service.

**Test.** `end_a_repeated_export_when_the_replica_has_a_later_format` in `crates/tools/cli/tests/processes/formats/mod.rs`.
