# Consecutive statements booked the same transfers twice

**Found by** an independent model tester of files, who started each camt.053 at the `ToDtTm` of the last: 40,935 entries for 40,585 transfers.

**Cause.** Without `to`, a statement ends at its query, within a block, but reported that block's time as its exclusive end. The block's earlier records were in both.

**Fix.** Unless the first page shows that no movement has that time, the SDK reads again up to the next microsecond and reports that as the end.
Ending before the block was rejected, because an earlier block can have the same time, and the statement would omit a saved transfer.

**Cost.** A second query for a statement without `to` that has more than one page or a movement in the block of its query.

**Test.** `start_a_statement_where_the_last_one_without_an_end_closed`.
