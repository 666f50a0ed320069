# A suspended command stopped the gateway's payments

**Found by** an independent model tester of the clients.

**How it showed.** With a command stopped while it held a lock of the shared index, the gateway answered 503 until the command continued.

**Cause.** The wait for the directory's lock had no limit, and after a timeout of SQLite's lock the same database was tried again.

**Fix.** Both waits end after 20 s. The process then continues in the subdirectory `fallback-N`, where the index is rebuilt. Removing the locked files instead would let
the suspended process, once it continues, remove or write to files that are no longer its own. Cost: up to 20 s and a rebuild without new ids, and the space of a second index.

**Test.** `continue_in_another_index_while_a_writer_is_suspended` and `continue_in_another_index_while_the_directory_is_locked` in
`crates/client/src/id_index/tests.rs`.
