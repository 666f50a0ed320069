# One fast clock expired offers and settled scheduled transfers early

**Found by** an independent model testing release 0.4.

**How it showed.** The leader's clock stepped 9 s ahead. An offer with a timeout of 8 s expired at once, and a transfer that was scheduled 8 s ahead settled.

**Cause.** The leader followed its own clock up to 10 s beyond the quorum's, and voters allowed those 10 s.

**Fix.** The leader takes the time that 2f+1 clocks have reached, and a voter allows 0.5 s beyond the time that f+1 have reached, or its own.
Those 2f+1 include f+1 honest clocks, so every voter accepts an honest leader's time even if the clocks are seconds apart. No message or rule of the ledger changes.

**Rejected on paper.**

- The leader takes the time of f+1 clocks. Then f liars that report high to the leader and low to the voters stall it whenever one honest clock is a second ahead.
- The reports as they arrive. Under congestion they are seconds old, so block time would lag and then jump, which shortens offers. A peer's last reading now stays while the transit time explains the difference.
- Allowing the leader's clock the reports' transit time. Under congestion the voters would wait that long.

**What remains.** A block that may have been committed by fast votes is adopted by the next view without a clock. A Byzantine leader can gain up to 4 s that way, once per view.

**Tests.** `keep_block_time_while_the_leader_and_a_follower_have_slightly_fast_clocks` (block time was 0.36 s ahead at the smallest offset without the fix),
`vote_for_no_block_time_that_only_two_clocks_have_reached` and `keep_block_time_while_reports_are_delayed`.
