# A resumed replica reported ready while it lacked hundreds of blocks

**Found by** a model that ran `.ci/operator-checks` in a loop: `check_resumed_replica` failed in 2 of 4 runs on a loaded machine.

**Cause.** After a pause the status said `catching_up` only until the heartbeats were current. The ordinary rule then applied, which
allows a lag of 1,024 blocks for 500 ms. So `/readyz` and the metric went from not ready to ready while the replica cast no
vote. The check passed only where 5 s of load made more than 1,024 blocks.

**Fix.** After a pause the replica is ready once it has voted between two statuses with current heartbeats, or after 10 s as before.
With current heartbeats it knows the commits, and it casts no vote while it lacks over 64.

**Evidence.** After pauses of 6 s at 500 transfers/s, the first ready status lacked 500 to 629 blocks in 4 of 8 trials. With the fix it lacked
none in 12 of 12, and came within 0.2 s.

**Cost.** Readiness after a pause needs one more status and one vote.

**Test.** `report_a_resumed_replica_as_ready_only_after_a_vote_with_current_heartbeats`.
