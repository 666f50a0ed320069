# Connections without a key ended a replica

**Found by** an independent model tester of the ledger.

**Showed as.** With the documented limit on open files and 1,800 connected banks, 600 idle connections made all seven
replicas exit with `EMFILE` from a state stage.

**Cause.** Handshakes had their own quota, a quarter of the limit, and authenticated connections had none. Nothing kept
descriptors free for files.

**Fix.** The kernel assigns the lowest free number, so the number itself counts everything that is open. No accepted socket
keeps one of the last 256 (`listener/descriptors.rs`): it is moved lower, after the oldest handshake is closed if necessary,
or else is closed itself. Banks stop 64 numbers earlier and status queries 32, so peers and operators can still connect.
A counter of sockets was the alternative; it would have missed files and the monitoring server.

Not changed: a state stage still stops on `EMFILE` or `ENFILE`, which connections no longer cause.

**Test.** `keep_voting_with_more_connections_than_descriptors`. Before the fix the replica exited.
