# `index-ids` advised deleting the live id index

**Found by** an independent model testing release 0.4.

**How it showed.** A run that outlasted the import failed on a file that the replica had merged, and advised deleting all `ids-*` files.

**Cause.** The command read the checkpoint only at its start.

**Fix.** It rereads the checkpoint before it writes each batch, and ends once the import is stored. For real damage it names the one file.

**Test.** `write_no_id_file_in_a_run_that_outlasts_the_import` in `crates/node/state/tests/recovery/ids.rs`.
