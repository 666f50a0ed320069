# A leader that was the last to return lost its view

**Found by** seed 7001165 of `membership` at 4d3dd7c8, which was rebuilt for this.

**How it showed.** After an epoch change, view 6 began at 3.35 s. Its leader restarted and was ready at 3.68 s. It committed 13 blocks, but was replaced at 3.91 s for announcements that were 450 to 490 ms old.

**Cause.** For 400 ms after an interruption, followers did not suspect a leader that was disconnected or not ready. But their other timers ran, so that time was charged to it afterwards.

**Fix.** The [monitor's clock](../decisions/one-monitor-clock.md) stays stopped for that time.

**Test.** `keep_a_leader_that_is_the_last_to_return_after_an_outage` failed without the fix. The seed has another trace today.
