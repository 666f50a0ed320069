# An outage of over 13 s ended the view

**Found by** `benchmarks/degrade outage-paused`.

**How it showed.** After three replicas had paused for 25 s, the view changed and 5 to 7% of the calls were ordered twice.

**Cause.** The leader filled its window with empty blocks in the first 3 s. Voters refuse a proposal that is 10 s old, so after 13 s it [handed over](stepped-clock-blocks-an-honest-leader.md).

**Fix.** Followers accept old blocks as ancestors of a fresh one, and up to two windows. So the leader adds an empty block every 5 s, and hands over only after 320 s.

**Test.** `keep_the_leader_while_no_quorum_runs_for_25_s` failed without the fix.
