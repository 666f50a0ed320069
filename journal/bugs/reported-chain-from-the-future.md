# A Byzantine leader moved block time 4 s ahead

**Found by** reading, with the [fix for fast clocks](one-fast-clock-expires-offers-early.md).

**How it showed.** The leader and f−1 accomplices report fast votes for 32 blocks that are 125 ms apart and that no honest replica has seen. The next view kept them, so offers expired and scheduled transfers started early.
On four real processes with `lie,leader,future_reports`, a feed showed records that were dated 3.17, 3.41 and 3.17 s ahead.

**Cause.** A reported block may have committed, so it was accepted without a clock.

**Fix.** Voters wait until their clocks reach such a block, and an honest leader replaces the start by one without the old leader's report. [The decision](../decisions/block-time.md#reported-blocks-wait-for-the-clocks) has the argument.
The same three runs gave −0.07, −0.05 and −0.04 s.

**Tests.** `keep_block_time_although_two_faulty_replicas_report_a_chain_from_the_future`, `keep_block_time_although_the_leader_of_four_reports_a_chain_from_the_future` and `execute_no_reported_chain_from_the_future` failed without the fix.
