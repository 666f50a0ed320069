# Operators could not approve an import away from the replica's machine

**Found by** an independent model testing release 0.4.

**How it showed.** `governance approve` failed on the missing `replica.toml`, also with `--offline`.

**Cause.** It always opened the replica's state, because too few holders stopped the network.

**Fix.** One holder is now enough, so `--offline` skips the check. Without it, the error names the three values to compare with the output of `index-ids`. The guide has the step. Asking the replica over the network would have needed a new question on the status connection, whose questions are frozen.

**Test.** `approve_only_a_whole_index_or_offline` in `crates/tools/cli/tests/processes/formats/id_import.rs`.
