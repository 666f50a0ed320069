# A replica behind an overloaded link reports `clock_skewed`

**Found by** an independent model that tested [the catch-up of thin followers](lagging-thin-followers-stop-commits.md). It is older than that change. The wrong phase is fixed; the deferral is open.

**How it showed.** Seven replicas shared one clock. After about 30 s of overload, the two at 20 Mbit/s reported offsets of 14 to 23 s.

**Cause.** Late heartbeats make the peers' clocks look earlier. The alarm discounts their delay, but `is_skewed` does not. That phase also hides `catching_up`, on which the deferral of backlogs depends.

**Fix.** The phase is `clock_skewed` only if the offset exceeds 10 s after the alarm's discount. Otherwise it is `not_voting`, which is true: the proposals are as late as the heartbeats, and are refused.
The replica is impaired in exactly the same cases and `catching_up` in exactly the same cases, so no message changes. The status of a resumed replica, whose queued heartbeats are as old, treats both phases alike.

**Open.** `catching_up` is still hidden. Reporting it would change the grants under overload, and the long simulations that check those could not be repeated.

**Cost.** A clock that is fast by less than 10 s plus the outbound delay and up to 50 ms gives `not_voting`, with the alarm `clock_offset`. The metric `clock_offset_seconds` still includes the delay.

**Tests.** `report_a_skewed_clock_only_if_late_heartbeats_cannot_explain_the_offset` failed before the fix. `report_a_catch_up_while_heartbeats_are_12_s_late` is an expected failure.
