# A replica that resumed from a pause reported `ready` with 8 s of unexecuted blocks

**Found** in the measurements of [a restart under load](../decisions/restart-under-load.md).

**How it showed.** After a pause of 8 s at 100,000 transfers/s, `/readyz` said `ready` within 0.13 s, with 600 blocks to execute. `can-stop` counts such a replica,
although it signs no checkpoint yet. By reading, it answered nothing stale: every answer, also a read's, results from executing the block that orders the request.

**Cause.** The lag was the time for which commits had arrived since the unexecuted one. The commits that a pause holds back arrive at once.

**Fix.** The phase is also `not_executing` while the next block to execute is over 2 s of block time before the stable checkpoint. Only the status changes.
On real processes the replica is now `ready` only once its lag is 0, after 0.45 and 0.61 s.

**Test.** `report_not_executing_as_soon_as_a_resumed_replica_has_the_missed_blocks` failed without the fix.

## Two observations of the same runs, which needed no change

- **Repeated catch-ups from an old disk slow from 1 s to 20 s.** In nine restarts from one copy, the first six took at most 1.2 s, and the others 10.5, 15.8 and 15.9 s.
  In those the state was verified after 0.4 s, and the replica was `fenced` for the rest. It needs a view change, and peers grant each replica four in a row and then one per 20 s.
  A higher rate would let a faulty follower end more views.
- **A skip first executes up to 32 MB of blocks.** Those records then need no transfer. Their execution took at most 3.3 s, on starved replicas, whereas 32 MB take 13 s on a link
  of 20 Mbit/s. Dropping them was not built.
