# A copy of a running gateway's id index paid expired ids again

**Found by** an independent model tester of the clients.

**Showed as.** The database was copied before a checkpoint and its log after it, as `cp -r` may do. A gateway on the copy
paid 200 of 200 expired ids again.

**Cause and fix** are those of [the restored index](restored-id-index-pays-twice.md): nothing bound the buckets to the coverage.

**Test.** `hide_no_id_after_replay_of_newer_log`, which failed before the fix.
