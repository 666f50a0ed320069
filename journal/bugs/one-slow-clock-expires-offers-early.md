# One slow clock expired offers early

**Found by** an independent model testing this version's fixes.

**How it showed.** With one of four replicas down and a follower 9 s slow, block time lagged by 9 s. It jumped when the fourth returned, and an offer of 8 s had expired after 3 s.

**Cause.** A regression of [the fix for a fast clock](one-fast-clock-expires-offers-early.md). With only 2f+1 reports, the time that 2f+1 clocks have reached is the slowest one.

**Fix.** The leader skips the f slowest of the clocks that it knows. A replica that has not reported is a fault, so f+1 honest clocks have still reached that time.

**Test.** `follow_no_slow_clocks_while_two_replicas_are_down`, which fails without the fix.
