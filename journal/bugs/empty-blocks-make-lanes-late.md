# Late checkpoints got an honest leader replaced

**Found by** one of 5,000 fresh seeds, in which three of seven replicas signed checkpoints seconds late.

**How it showed.** The leader was beyond the run-ahead bound and proposed only empty blocks. Its followers found announced requests late and replaced it.

**Cause.** An announcement was due once the blocks before it were within half of the bound. The empty blocks that the leader must propose meanwhile had used up the other half. With the product's limits that takes over three minutes.
In the same run, a replica that had just become ready counted as excluded by the leader until its first vote arrived 15 ms later, and that made every announcement due.

**Fix.** Followers count one empty block per 100 ms since the announcement. A replica counts as excluded only once it has been ready for two such intervals and vote delays.

**Cost.** While over f replicas are late with checkpoints, a censor's deadline starts later by the time that they need for those blocks.

**Test.** `keep_the_leader_while_its_empty_blocks_exceed_the_run_ahead_bound` fails without either change.
