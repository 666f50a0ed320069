# Heartbeats came every two seconds while block time was ahead

**Found by** an independent model tester of the state, with a genesis file dated an hour ahead.

**Cause.** Heartbeats follow block time, which runs at half speed while it is ahead of the clocks.

**Fix.** A batch that starts while block time is ahead lasts half as much block time. The calendar time was not used as the timer, because it can step back.

**Test.** `send_a_page_per_second_while_block_time_runs_at_half_speed`.
