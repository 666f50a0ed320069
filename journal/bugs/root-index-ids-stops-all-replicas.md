# Root's id index ended every replica at every start

**Found by** an independent model testing release 0.4.

**How it showed.** Root ran `archive index-ids` in a state directory of release 0.1, which has mode 0755. At the import each replica exited with `Permission denied`, and again after a restart.

**Cause.** Root's files went to the directory's owner only if the directory was private, and an unreadable import was fatal.

**Fix.** `assign_owner` ignores the directory's mode. `index-ids` and `approve` give the files of an earlier run to the replica's user, or fail. A replica fetches an id file that it may not open.

**Test.** `give_new_entries_to_the_owner_of_a_directory_of_any_mode` in `crates/platform/files/src/owner.rs`, and `fetch_an_imported_index_from_its_only_holder_without_a_checkpoint` in `crates/node/state/tests/recovery/ids.rs`.
