# Late heartbeats raised a false `clock_offset`

**Found by** an independent model tester of the cluster under faults, during a [slow state transfer](transfer-diverges-above-half-link.md).

**How it showed.** A replica on a saturated link raised `clock_offset`, although all replicas shared one clock.

**Cause.** A peer's clock was compared with the time at which its heartbeat arrived, so a queue of over 5 s looked like an offset.

**Fix.** The connection is FIFO, so a heartbeat was built after the receiver sent the last one that the peer has echoed. That bounds its time in transit.
The alarm uses the offset that remains after subtracting each bound. Votes, proposals and timers do not use it.

**On real processes.** `chaos` raised `delay_sends` on all replicas to 6.5 s in steps of 250 ms. The three replicas that were sampled raised the alarm from 5 s before the fix, and never with it.

**Cost.** A fast clock raises the alarm from 5 s plus the outbound delay and up to 50 ms, and not before the peers' first echoes.

**What remains.** Heartbeats that are over 10 s late still gave [the phase `clock_skewed`](late-heartbeats-report-clock-skewed.md). Such a replica also refuses the proposals on those links, so it is rightly not ready.

**Tests.** `raise_no_clock_alarm_for_heartbeats_that_are_6_s_late` was an expected failure. `raise_the_clock_alarm_for_a_wrong_clock_whether_or_not_heartbeats_are_late` guards the alarm.
