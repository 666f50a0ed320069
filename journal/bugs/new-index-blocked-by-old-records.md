# One stopped replica kept a new id index from being built

**Found by** an independent model tester of the clients.

**How it showed.** Four operators had pruned records of 20 days ago, and one of the other three replicas was down. A gateway with an empty index answered
`index_behind` until it was back, although every running replica had the last nine days.

**Cause.** The update skipped to the required seven days only if 2f+1 replicas answered `too_old`, and not if too few holders answered in time.

**Fix.** Both errors mean that the archives lack the records (`is_history_lacking`). Cost: the first update waits one timeout for the holders.

**Test.** `build_an_id_index_while_only_records_older_than_seven_days_are_unavailable` in `crates/client/tests/client.rs`.
