# The id indexes of many banks exhausted a process's descriptors

**Found by** an independent model tester of the changes to the SDK and the id index.

**How it showed.** In a `ClientPool` of 100 banks under a limit of 1,024 open files, 72 banks got `index_behind`.

**Cause.** [Each `Client` now has an id index](sdk-pays-redated-id-twice.md), which kept 11 descriptors open.

**Fix.** A process has at most one index open per 64 of its limit. Opening another closes the oldest idle one, which keeps its verification if its anchor is unchanged when it is
opened again. Opening readers on demand would still have needed three descriptors per bank. Cost: beyond that limit, a search may first reopen its files.

**Test.** `use_more_indexes_than_the_limit_on_open_files_allows_at_once` in `crates/client/src/id_index/tests.rs`.
