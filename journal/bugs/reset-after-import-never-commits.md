# No commit followed a view reset just after an import

**Found by** an independent model testing release 0.4.

**How it showed.** Power failed before the first checkpoint after `import-ids`, and two of four data directories were lost. After a lossless reset the import was executed again, and two replicas lacked its index.

**Cause.** A replica fetched an imported index only under a later stable checkpoint, which two holders cannot form.

**Fix.** Execution [waits](../decisions/execution-waits-for-files.md) while recovery fetches the index by its root.

**Test.** `fetch_an_imported_index_from_its_only_holder_without_a_checkpoint` in `crates/node/state/tests/recovery/ids.rs`.
