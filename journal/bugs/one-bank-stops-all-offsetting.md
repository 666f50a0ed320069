# Four unfunded transfers stopped offsetting for everybody

**Found by** an independent model testing release 0.4.

**How it showed.** One bank queued 2^63-1 twice in each direction between two empty accounts, and no cycle of other banks settled.

**Cause.** One overflowing intermediate balance discarded the whole selected set, every second.

**Fix.** Under rules 5, [offsetting](../decisions/offsetting.md) removes the overflowing transfer and continues.

**Test.** `settle_a_group_beside_transfers_that_are_on_no_cycle_with_it`, which fails without the switch.
