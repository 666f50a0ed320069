# An outage of over 13 s ended the view (partly fixed)

**Found by** `benchmarks/degrade outage-paused`.

**How it showed.** After three replicas had paused for 25 s, the view changed and 5 to 7% of the calls were ordered twice.

**Cause.** The leader filled its window with empty blocks in the first 3 s. Voters refuse a proposal that is 10 s old, so after 13 s it [handed over](stepped-clock-blocks-an-honest-leader.md).

**Fix.** Followers accept old blocks as ancestors of a fresh one, and up to two windows. So the leader adds an empty block every 5 s, and hands over only after 320 s.

**Measured** on a machine with other work, both builds without LTO, not strictly alternating. A further run of the old build was cut off by a time limit.

| | Ordered twice, % | View changes | Bank stall, ms (goal 1,000) | Drain, s (goal 4.3) |
|---|---|---|---|---|
| Before | 3.1, 6.7, 8.3 | 1, 1, 1 | 594, 716, 1,503 | 2.8, 3.2, 5.2 |
| After | 2.1, 1.1, 0.7, 1.6, 1.3 | 0, 1, 1, 0, 0 | 1,090, 1,266, 922, 962, 1,174 | 3.3, 4.8, 4.3, 3.4, 4.5 |

The medians of the stall and of the drain are worse, although within the old range. Both count from the first answer. In the two runs with a view change, that came from buffered votes, over half a second before commits resumed.
A cost of the fix is not excluded.

**What remains.** A dial to a paused replica is repeated only after 1 s, probably because the banks' dials have filled its listen queue. So each peer reconnects up to 1 s after the pause.
If the leader is 400 ms later than a quorum, it is replaced, which is [sooner than waiting for it](../decisions/one-monitor-clock.md).

**Test.** `keep_the_leader_while_no_quorum_runs_for_25_s` failed without the fix.
