# The test of the repeated vote failed now and then

**Found by** CI: `resend_same_vote_after_power_loss` timed out once, waiting for the leader's vote.

**Cause.** The test was wrong. It assumed that the leader's last vote is final two seconds after commits
stop. But the leader votes for an empty block every 100 ms until its window of 64 is full. A power loss
between the write of such a vote and its release leaves a stored vote that no peer has seen. The restarted
replica rightly repeats that one, and the test waited for its predecessor.

**Fix.** The test reads the last vote from the WAL and requires that one. A second power loss of the
leader, which by then proposes nothing, and that of a follower must repeat the received vote byte for byte,
as before.

**Evidence.** The new test passed 120 of 120 runs on a loaded machine. In 8 of them the leader's stored vote
had not been received, which is the case in which the old test failed.
