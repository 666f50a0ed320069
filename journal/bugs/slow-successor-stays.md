# A leader that became slow soon after a slow one stayed

**Found by** a [benchmark's outlier](../decisions/slow-successor.md).

**How it showed.** On seven real processes, a leader with 30 ms of delay was replaced, and its successor began to throttle 1.6 s later. It stayed for all 5 s of its fault.

**Cause.** Followers took every slow successor for a sign of overload, for a period that did not pass while it was slow.

**Fix.** They do so only if the committed load has risen, or f+1 leaders in a row were slow, and for a minute at most. In the same run, beside it on a loaded machine, the successor was replaced after 1.6 s.

**Test.** `replace_a_leader_that_starts_throttling_2_s_after_a_slow_one_was_replaced` failed without the fix.
