# Repeated fetches filled a link below 20 Mbit/s

**Found by** the tests of [an earlier fix](bug-catch-up-needs-twice-the-link.md), which left it open.

**How it showed.** A restarted replica on a link of 7 Mbit/s, of which the load took 4, fell further behind for good. Half of the bodies that it received were duplicates.

**Cause.** The minimum window of 1 MiB and the timeouts of fetches assumed 20 Mbit/s. On a slower link the window's own queue outlasted the timeout. The repeats lengthened the queue, and the measured round trip, which should
have lengthened the timeout, is capped at 1 s. A peer that was sending one large block also counted as silent.

**Fix.** An answer after its timeout shows that the assumption is wrong. Once f+1 peers have sent one, the replica halves the assumed rate and the minimum window and doubles the allowed silence, up to three times.
Faulty peers alone cannot cause that. It ends when the replica has caught up, and fetches that a vote or a proposal waits for never use it, so it lengthens no timeout in a view change.

Seconds until ready after an outage of 12 s, in the simulator, at round trips of 20, 150 and 380 ms. A dash is over 100 s, and a star a skip to the checkpoint before the fix, which costs nothing in this model.

| Link and load, Mbit/s | Block, KB | Before | After |
|---|---|---|---|
| 7, 4 | 25 | -, -, - | 29, 32, 32 |
| 7, 4 | 100 | -, -, - | 20, 19, 25 |
| 7, 4 | 250 | 33*, 8*, - | 38, 39, 40 |
| 12, 8 | 50 | 51, 54, - | 32, 30, 70 |
| 12, 8 | 500 | 28*, 39*, 6* | 42, 42, 6 |
| 4, 1 | 6 | 5.3, 3.9, 5.0 | 6.1, 3.9, 9.9 |
| 18, 12 and 31, 20 | 75 and 125 | 21 to 36 | The same |

On real processes, `tc` limited what one replica received, and `chaos --profile bulk --banks 2` killed it for 15 s. Each row is one simultaneous pair: ddaff09 as a release build, and the fix as a development build.
Those requests are broadcasts, which the replica keeps, so it became ready before the fix too.

| Link, Mbit/s | Transfers/s | Ready after, s | The link stayed full for, s |
|---|---|---|---|
| 4.5 | 5,000 | 43, now 15 | Over 65, now about 16 |
| 5 | 5,000 | 19, now 12 | About 51, now 18 |
| 9 | 10,000 | 12, now 10 | About 12, now 9 |

**Cost.** A short catch-up on a slow link can take longer, as in the row of 4 Mbit/s. After a back-off, a peer that withholds a committed block delays it by up to 4 s, and with it the vote of this replica.

**Tests.** `catch_up_under_a_load_of_4_mbit_over_a_link_of_7_mbit` and `catch_up_without_a_transfer_with_large_blocks_over_a_link_of_7_mbit` failed before. `back_off_only_after_late_answers_of_more_than_f_peers` guards the threshold.
