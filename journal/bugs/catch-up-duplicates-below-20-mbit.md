# Repeated fetches filled a link below 20 Mbit/s

**Found by** the tests of [an earlier fix](catch-up-needs-twice-the-link.md), which left it open.

**How it showed.** A restarted replica on a link of 7 Mbit/s, of which the load took 4, fell further behind for good. Half of the bodies that it received were duplicates.

**Cause.** The minimum window of 1 MiB and the timeouts of fetches assumed 20 Mbit/s. On a slower link the window's own queue outlasted the timeout. The repeats lengthened the queue, and the measured round trip, which should
have lengthened the timeout, is capped at 1 s. A peer that was sending one large block also counted as silent.

**Tried and undone,** in the commit "Back off the catch-up on a link below 20 Mbit/s". An answer after its timeout shows that the assumption is wrong. Once f+1 peers have sent one, the replica halves the assumed rate and the minimum window and doubles the allowed silence, up to three times.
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

**Why it was undone.** An independent model tester of the change delayed a catching-up replica's link once, by 0.85 s. That began the back-off, and two faulty peers that stayed live without answering then held each fetch for 4 s.
The quorum needed that replica, so commits stopped for 5.4 to 8.1 s in four of five runs, against 0.8 to 2.6 s in five runs without the change. That breaks a promise on any link, and the old bug needs one below 20 Mbit/s.
A longer timeout is safe only if a second peer is asked meanwhile, which is the duplicate that it should avoid.

**Test.** `catch_up_under_a_load_of_4_mbit_over_a_link_of_7_mbit` is expected to fail.

## The fix

The window shrinks, and no timeout grows beyond what the old window had. Its minimum is 128 KiB instead of 1 MiB, and a full window waits as long as 1 MiB takes at 20 Mbit/s.
The smaller window alone did not help: it also shortened the timeouts, so 1,112 fetches brought 818 blocks, and the replica only kept its distance. The test now passes. The other rows of the table and real processes were not run again.
