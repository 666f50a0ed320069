# A truncated id index killed the gateway

**Found by** an independent model tester of the clients.

**How it showed.** Truncating the files of a running gateway's index, as `cp` over them does, ended it with SIGBUS.

**Cause.** SQLite maps the `-shm` file, and any use of a connection, even closing it, touches the mapping.

**First fix.** Each access compared the file's size with the largest seen. A truncation in the middle of an access still raised SIGBUS.

**Fix.** A handler for SIGBUS replaces the page with zeros if the thread is inside an access, which then fails as damage. Any other fault goes to the previous handler.
The size checks are gone.

**Rejected.** A rollback journal needs no mapping, but every commit would block all searches, and a suspended reader would block the writer and then all other readers.
Exclusive locking ends the sharing between processes.

**Cost.** The SDK installs a signal handler when it first opens an index. A program that later replaces it without passing faults on loses this protection.

**Tests.** `rebuild_an_open_index_whose_files_are_truncated` and `survive_a_truncation_during_an_update` in `crates/client/src/id_index/tests.rs`.

**Changed in 0.4.0.** The handler dropped `SA_RESETHAND` of the program's own, so a foreign fault repeated without end. It now keeps the flags, and only the program installs it:
`heronfield` does, the SDK does not. SQLite has no mode that is shared between processes, lets readers run beside a writer and maps no file. A VFS that emulates the
shared memory with reads and writes would, but is much unsafe code. So a program that embeds the SDK and does not call `install_truncation_handler` dies when its open index is truncated,
and rebuilds it at the next start. `change_no_setting_of_the_host_process` compares signal actions, resource limits, umask, environment and working directory.
