# Two runs of `archive index-ids` published an empty partition

**Found by** a model's reading, and confirmed on real processes.

**How it showed.** `strace` delayed the first rename of one run, and killed a second run at its first write. The first printed the root and exited with status 0, but `ids-0000000003.l1.v1` was empty.
`governance approve` refused that index, and a replica verifies each page before use, so no answer could be wrong.

**Cause.** Both runs wrote `NAME.tmp`, and creating it unlinks the earlier file, so one renamed the other's unfinished file. With different values of `--first-segment`, they also replace and remove each other's final files.
By reading, a replica that fetches the index of an enacted import shared those names with a run too, and a failed rename ends a replica.

**Fix.** A run locks the data directory itself, and a second one waits. The export's lock on the state directory would have stopped pruning for hours. A run writes `NAME.tmp.tmp`, as `archive fetch` does.

**Not changed.** A replica that loads its state removes the temporary files of a running `index-ids`, `export` or `fetch`. No other writer then creates that name, so the rename fails, nothing is published, and the command must be repeated.
A backup writes only into its own locked directory. A file system without locks on directories gives a warning and no exclusion.

**Tests.** `wait_for_another_index_ids_run_but_for_no_export` and `index_ids_without_replacing_a_temporary_file_of_the_replica` failed before the fix.
