# An honest bank with several sessions stays throttled after congestion

**Open.** Found by an independent model testing this version's fixes.

**How it showed.** One bank with four sessions overloaded links of 20 or 50 Mbit/s for 12 s, which then got 1,000 Mbit/s. In the next 5 s it saved 7,186, 370 and 434 transfers/s in three runs, where release 0.4 saved 53,506 and 44,602.
One or two sessions passed, in one run each.

**Cause, by reading.** It is a regression of [the fix for one bank's flood](one-bank-flood-stops-commits.md). The sessions share one allowed excess. A paused bank gets no grants from that replica, so what it sends on the others' grants renews the pause.
Its share halves in 0.3 s and doubles in 5 s.

**Why the fix stays.** The flood stopped all banks' commits for 30 s, and this slows one bank. To the scheduler both look alike, so ending the pauses on an idle link would bring the flood back. No remedy was tried.
It belongs to the redesign that uneven and policed links need too, in which a bank's grants hold at every replica.

**Test.** `end_the_pauses_of_a_bank_that_asks_for_credit_once_the_link_is_idle`, an expected failure.
