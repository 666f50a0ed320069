# An SDK program without a writable directory stopped paying

**Found by** an independent model tester of the changes to the SDK and the id index.

**How it showed.** On a read-only file system, every payment with an id of the bank's own was `index_behind` once a record had expired.

**Cause.** [`Client` now needs the id index](sdk-pays-redated-id-twice.md), which needed a directory.

**Fix.** After its directories, chosen or default, the index falls back to a database in memory of at most 1 GiB, which never skips discarded records. Failing at `connect_bank` would have stopped programs that never
need the index. Cost: a rebuild at every start, and `index_behind` beyond about seven million writes in seven days.

**Test.** `keep_the_id_index_in_memory_without_a_writable_directory` in `crates/client/tests/client.rs`.
