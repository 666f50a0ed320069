# A restored id index paid expired ids again

**Found by** an independent model tester that checked a record of clients' calls.

**Showed as.** A backup of the bank's directory was copied over a crashed gateway's. SQLite applied the newer log to the
older database, and ten of ten expired ids were paid again under a later date.

**Cause.** Each row's checksum covered only that row. An old bucket beside a new coverage row was "intact", and proved
the absence of ids that it had never seen.

**Fix.** The buckets are the leaves of a tree of fan-out 16 (`id_index/hash_tree.rs`). Each node holds its children's
checksums and the coverage row holds the root, so a search that meets a row of another update finds damage. A write's row
must have the hash of its slot.

| Option | Verdict |
|---|---|
| A sum of all bucket checksums, verified on opening | Reads the whole index for each command, and misses a write that is lost later |
| The inode and host in the database | Detects a copy, but neither a restore in place nor a lost write |
| **A tree, verified by each search** | Chosen. A search reads one more row per factor of 16 in size. A UUIDv7 newer than the index still needs none |

**Migration.** The file is now `.v2.sqlite`. Converting a version 1 file would have certified whatever it wrongly lacks,
so the index is rebuilt from the archives. The old file supplies only what they lack, after a check that its buckets and
writes list the same ids. If both are stale and the archives are gone too, nothing holds the missing ids.

**Cost.** One rebuild per machine after the upgrade. The cost per search was not measured.

**Tests.** `hide_no_id_after_replay_of_newer_log` (failed before the fix), `migrate_id_index_without_archives`.
