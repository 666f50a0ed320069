# A lossy reset dropped transfers from before its `last_timestamp`

**Found by** an independent model tester of the operator's tools.

**Showed as.** The leader and one follower were cut off, and the other five committed on and then lost their disks. 25 of the 29 dropped transfers were dated before `last_timestamp`, so the runbook's reconciliation did not cover them.

**Cause.** `last_timestamp` was the time of the last kept block. The isolated leader had proposed for six more seconds, on a branch that never committed.

**Fix.** It is the time of the last kept block with a commit, fast or checkpoint certificate. Every dropped block descends from that one, and block time strictly increases. The kept chain and the fingerprint are unchanged.

**Cost.** Banks look up the transfers of a few more blocks.

**Test.** `date_a_lossy_plan_before_the_uncommitted_blocks_of_an_isolated_leader`, on replica processes.
