# `approve` accepted an id index that lacked a file, and the import stopped the network

**Found by** an independent model testing release 0.4.

**How it showed.** Four of seven replicas held the whole index after the import, and none became ready.

**Cause.** `approve` read only the manifest. A replica fetched the index only under a later stable checkpoint, which needs five holders.

**Fix.** `approve` verifies every page. Execution [waits](../decisions/execution-waits-for-files.md) while recovery fetches the index by the root in the block, from any one holder.

**Test.** `approve_only_a_whole_index_or_offline` in `crates/tools/cli/tests/processes/formats/id_import.rs`, and `fetch_an_imported_index_from_its_only_holder_without_a_checkpoint` in `crates/node/state/tests/recovery/ids.rs`.

**Cost.** `approve` on the replica's machine reads the whole index, during the stop.
