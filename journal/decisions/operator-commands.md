# Operator commands and process tests

## Ports for concurrent clusters

A replica must find its port free again after a restart, while other tests start and kill their own
clusters. Binding port 0 and closing the socket fails that: the port is in the ephemeral range, where
any outgoing connection can take it. Lock files survive a killed test. So the ports below the
ephemeral range form 80 blocks, and a process owns a block while it listens on the block's last port.

## No orphaned replicas

`Drop` does not run after SIGKILL, so each child also asks for Linux's parent-death signal. That signal
follows the spawning *thread*, which would kill replicas started from a short-lived thread. One
dedicated thread spawns them all.

## A backup has no voting record

A restored voting record is out of date, and is detected only if a peer remembers a later signature. A
missing one is always detected. A backup therefore holds only certified state, and restore opens the data
directory as a lost disk instead of initializing it.

## The S3 client

`rusty-s3` signs requests and `ureq` sends them: three blocking calls, with credentials only from the
environment. `object_store` was not built; it would add an async client and credential discovery that
nothing here needs. CI runs `export_to_s3_server` against MinIO over HTTPS. It has also passed against
SeaweedFS 4.18, where a manual run of 1,670 segments covered paginated listing.

Two ways to lose the only copy of a segment are refused: a store inside the data directory, and a store
of another cluster, whose segments have the same names and would be replaced as damaged.

## Fetching the archive from peers

The state-transfer connection could not carry it: there is one per pair of replicas, so a command that opened
another would displace the running replica's, and its server reads only verified, retained segments. A new
connection kind, open to replicas' TLS keys only, serves file bytes in 2 MiB chunks from a thread of its own.
The server verifies nothing, because the command already checks each whole segment against its certified roots.

## A cut-off replica

Readiness in the ordering stage never falls when peers vanish, and must not: a replica that stopped voting
would delay the recovery from every partition. Operators read the same flag, and saw `ready` on a replica that
could reach nobody. The published status now says `no_quorum` below 2f connected peers. The change is made
where the status is published, so the simulator still checks its invariants against the stage's own flag.

## The unit under systemd

Run once under systemd 252 as PID 1 of private namespaces, with the unit unchanged: `start` stayed in
`activating` with status `handshake` until the peers came, `restart` returned in 0.17 s, SIGKILL was followed by an
automatic restart, and `stop` ended with status 0. The runbook had omitted creating the user and changing the
files' owner. CI cannot start systemd, so it runs `systemd-analyze verify` and tests the notifications against a socket.

## Wrong guesses

- The first test of "no truncation with four signers" wrote a marker into the WAL and searched the files
  for it. Segments are recycled last in, first out, so the marker outlived its truncation and its presence
  proved nothing. The test now requires that the retained size never falls while votes are withheld, and
  falls afterwards.
- `archive fetch` reported gaps that were not gaps: an expired segment stays in the state directory for
  two seconds before it moves to the archive.
- `status --wait-ready` could return in the middle of the view change that follows a full restart, with no
  leader in its table. It now also waits for one common view.
