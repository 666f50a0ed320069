# A large block stopped commits for good, one block before a checkpoint

**Found by** the simulator, at seed 20003125 of `small-limits` on e3bb8c5b.

**Symptom.** Calls were still pending 12.8 s after the faults had ended, with all four replicas ready at height 636 and no view change.

**Cause.** A leader checks the run-ahead bound before it fills a block, so one block can pass the bound by up to 2 MiB. Here the bound was 704 KiB, and the banks' final resends
took the run-ahead past twice that, where a leader stops even its empty blocks. Only a block can end a checkpoint interval, and this one had 15 of its 16. So no checkpoint followed,
and the followers excused the leader, because nobody had signed a recent one.

It needs a bound of a few MiB, so `run_ahead_bytes`, `window_block_count` and `checkpoint_block_count` must all be far below their defaults. Release 0.4 has the same code.

**Wrong guesses.** The two divergences before it, and the SDK's new retries. The leader held every request.

**Fix.** No limit applies to empty blocks within `checkpoint_block_count` of the stable checkpoint, and a leader that stops there is not excused.
A larger least bound would also have worked, but the simulator's small limits would then hardly ever reach it.

**Tests.** `finish_a_checkpoint_interval_that_exceeds_the_run_ahead_bound` and `replace_a_leader_that_stops_in_a_checkpoint_interval_that_exceeds_the_run_ahead_bound` fail without the fix.
They replace the expected failure with that seed, which passes.
Four real replicas with `checkpoint_block_count=8`, `window_block_count=2` and `run_ahead_bytes=1`, offered 20,000 payments/s, stopped at height 13 for the rest of a 64 s run.
With the fix they saved 75,688, with a longest gap of 803 ms (one run each, on a loaded host).

**Cost.** At most one interval of empty blocks in the WAL. With the defaults the new condition is never reached.

**The other seeds.** Of 10,000 fresh seeds from 20,000,000 on, 7,640 ran on e3bb8c5b and the rest on e2564eed and 650bba5a: 2,350 each of `small-limits` and `view-reset`, 2,250 of `epochs`, 2,150 of `membership` and 900 of `default-limits`.
Only one other failed, 20000280 of `view-reset`, which e3bb8c5b fixes.
