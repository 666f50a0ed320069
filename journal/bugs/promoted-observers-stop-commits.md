# Promoting ready observers stopped commits until a view reset

Found by an independent model testing release 0.4. Three observers had each had a disk replaced, and stayed in `handshake` after the resize to seven.

**Cause.** An observer kept the lost record of its empty disk, and too few intact voters were left to fence it.

**Fix.** The record of an observer no longer matters. It claims the first use of its key when it is promoted; see [the decision](../decisions/first-use.md). Before rules 5 the check of the next voters counts no observer, and refuses a change that needs one.

**Test.** `commit_after_promoting_three_observers_that_have_lost_their_disks`, `count_no_new_voter_before_rules_5`.

**Cost.** A promotion takes two more syncs and one more round trip.
