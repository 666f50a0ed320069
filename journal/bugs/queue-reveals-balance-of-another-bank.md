# A member could derive another bank's balance through the queue

**Found by** an independent model testing release 0.4.

**How it showed.** A bank without money queued an amount near 2^63 to the target, beside a cycle of its own. Whether that cycle settled told whether the target's balance was above a threshold.

**Cause.** An unfunded transfer was a candidate of offsetting only if it would not overflow the payee's balance.

**Fix.** Under rules 5, [offsetting](../decisions/offsetting.md) checks a payee's balance only for transfers that have their funds.

**Test.** `settle_the_same_transfers_whatever_a_payee_without_a_queue_owns`, which fails without the switch.
