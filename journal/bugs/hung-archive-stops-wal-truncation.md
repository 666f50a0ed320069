# A hung archive mount silently stopped the WAL's truncation

Found by an independent model tester of the operator's tools.

**How it showed.** With calls on the archive blocked, the replica stayed ready without an alarm. It stored no checkpoint, its WAL grew, backups were stale and SIGTERM did not end it.

**Cause.** The thread that stores certificates also used the archive.

**Fix.** Every call below the archive directory runs on another thread with a timeout, and all fail at once while one is overdue. The stages treat that as they treat a removed archive. The replica withdraws its listing, raises `archive_incomplete` and keeps expired segments in the state.

**Rejected.** A stage for the archive would leave the server, the queries, the indexer and the metrics blocked. A fixed timeout would never let a slow device finish a sync, so it doubles.

**Cost.** A thread switch and a copy per call on the archive.

**Tests.** `store_checkpoints_and_raise_an_alarm_while_the_archive_hangs`.
