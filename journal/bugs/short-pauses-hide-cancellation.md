# A gateway paid cancelled requests after several short pauses

**Found by.** A tester of the [previous fix](full-tcp-window-hides-cancellation.md), on real processes with a shaped link.

**How it showed.** A paused gateway ran twice for 5 ms, after 4 and 4.5 s, and then stayed paused. Once resumed, it paid 20 of 20 transfers that had had a final 404.

**Cause.** A connection's time was delayed by the longest recent pause, so the second one advanced it past the cancellations, which were still unread.

**Fix.** The delay is the sum of the pauses of 200 ms or more in the last 30 s. Summing every late heartbeat would shorten the writes' lifetime on any busy machine.

**Test.** `keep_the_time_through_consecutive_short_pauses`. The older unit test now has a heartbeat every 100 ms, like the gateway, because its steps of 1 s would count as pauses.
