# Root created an id index that the bank's user could not use

**Found by** an independent model tester of the clients, by reading.

**How it showed.** After a command under `sudo`, `id-index` in the bank's directory belonged to root with mode 700.

**Cause.** The index created its directory without the rule of the `files` crate, by which root creates entries for the owner of a private parent.

**Fix.** It follows that rule. Root does not trust another user's index, so it continues in its own cache directory; with `--id-index` it reports the owner as the cause.

**Test.** `leave_the_index_directory_to_the_owner_of_its_parent` in `crates/client/src/id_index/tests.rs`.
