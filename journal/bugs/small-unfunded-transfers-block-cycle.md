# Two queued cents kept a cycle from settling

**Found by** an independent model testing release 0.4.

**How it showed.** Two banks owed each other 100.00, and one had also queued 0.01 twice to a third. The cycle expired.

**Cause.** An overdrawn account gave up its smallest single transfer that covered the deficit, which was the cycle's.

**Fix.** Under rules 5, [offsetting](../decisions/offsetting.md) ignores transfers that are on no cycle, and an exact search finds each cycle that can settle by itself.

**Test.** `leave_no_cycle_that_a_brute_force_search_can_settle` and `settle_a_cycle_behind_more_large_transfers_than_one_offsetting_considers`, which fail without the switch.
