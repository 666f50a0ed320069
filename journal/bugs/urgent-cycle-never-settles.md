# A cycle that needed two urgent transfers of one account never settled

**Found by** an independent model testing release 0.4.

**How it showed.** Both expired, although the three transfers netted to zero.

**Cause.** Only an account's first urgent transfer was a candidate of offsetting.

**Fix.** Under rules 5, a transfer is a candidate if every urgent one before it is, and leaves the set with it.

**Test.** `settle_a_cycle_that_needs_several_urgent_transfers_of_one_account`, which fails without the switch.
