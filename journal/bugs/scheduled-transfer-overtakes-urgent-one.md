# An ordinary transfer took the funds of an urgent one with the same date

**Found by** an independent model testing release 0.4.

**How it showed.** With over 4,096 transfers scheduled for one time, a block started and paid the ordinary one, and the urgent one expired.

**Cause.** A block settled what it had started while the account's other due transfers still waited for their start.

**Fix.** Under rules 5, an account with a due but unstarted transfer takes no part in settlement or offsetting, and an urgent one blocks a new queued transfer too. Starting all of an account's transfers together would not have protected the accounts that the block does not reach.

**Test.** `pay_the_urgent_transfer_although_a_block_starts_only_the_others`, which fails without the switch.
