# A truncated id index killed the gateway

**Found by** an independent model tester of the clients.

**How it showed.** Truncating the files of a running gateway's index, as `cp` over them does, ended it with SIGBUS.

**Cause.** SQLite maps the `-shm` file, and any use of a connection, even closing it, touches the mapping.

**Fix.** Each access first compares the file's size with the largest seen. A shorter file is damage. Before the files are removed, the `-shm` file is
extended again, which makes the mappings of all processes valid. Cost: two `stat` calls per access.

**Still open.** A truncation in the middle of an access still raises SIGBUS. Only a journal mode without a mapping would exclude it, but in a rollback journal
every update blocks all searches, and exclusive locking ends the sharing between processes. Nothing is lost: the next start rebuilds the index.
`survive_a_truncation_during_an_update` shows it, and is expected to fail.

**Test.** `rebuild_an_open_index_whose_files_are_truncated` in `crates/client/src/id_index/tests.rs`.
