# A restarted packaged gateway trusted retired keys again

Found by an independent model testing release 0.4. After four replacements and a restart, it reported a transfer as applied by snapshots of the retired replicas.

**Cause.** Its unit made the key directory read-only, and a failure to save the proofs was only a warning.

**Fix.** The units can write beside the keys. With a read-only key, every program uses `$STATE_DIRECTORY`, which also serves copies of the old units. With neither, no replica, gateway or client starts. A failed save stops a replica, and the SDK repeats it until it succeeds.

**Test.** `save_the_proofs_of_a_read_only_key_in_the_state_directory_or_refuse_to_start`, and `.ci/unit-checks`. That applies the units' directives in a mount namespace, because the test machines do not boot systemd.

**Cost.** A program with a read-only key directory outside systemd must set `STATE_DIRECTORY`.
