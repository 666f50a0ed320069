# An honest bank with several sessions stays throttled after congestion

**Found by** an independent model testing this version's fixes.

**How it showed.** One bank with four sessions overloaded links of 20 or 50 Mbit/s for 12 s, which then got 1,000 Mbit/s. In the next 5 s it saved 7,186, 370 and 434 transfers/s in three runs, where release 0.4 saved 53,506 and 44,602.
One or two sessions passed, in one run each.

**Cause, by reading.** It is a regression of [the fix for one bank's flood](one-bank-flood-stops-commits.md). The sessions share one allowed excess. A paused bank gets no grants from that replica, so what it sends on the others' grants renews the pause.
Its share halves in 0.3 s and doubles in 5 s.

**Fix.** The pauses and their shrinking share are gone. A bank beyond its credit [waits in the queue of the grants](../decisions/enforced-credit.md), which ends with the congestion.

**Test.** `end_the_pauses_of_a_bank_that_asks_for_credit_once_the_link_is_idle`.
