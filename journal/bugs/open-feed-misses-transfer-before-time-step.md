# `open_feed(None)` could miss a transfer before a step of block time

**Found by** reading, during the [fix of the feed's start](open-feed-skips-saved-transfers.md). It has been shown only on mock replicas.

**Showed as.** A leader with a slow clock commits a transfer after the call but before the feed's first query, and block time then catches up, all within a second. The feed started after that transfer.

**Cause.** The call returned before its query was ordered, and the query's latency was taken as a sign of a step. The replies are the same as if the transfer had been committed
seconds before the call. Also, the margin for a slow query was 10 s, although two leaders' clocks can be 10 s wrong in opposite directions.

**Fix.** The call waits up to a second for the query. If it is answered, every later record is at least as new, because block time never decreases. Otherwise the feed starts 20 s earlier.

| Rejected | Why |
|---|---|
| Always start earlier | Every new feed, also of `feed --follow`, would repeat transfers that its bank may have booked |
| Start earlier only after a gap in the records' times | Every quiet ledger has such gaps |
| Start earlier only after a view change | A new client does not know the view at the call, and a leader's clock can step within its view |
| Wait without a timeout | It would block the caller's executor for a whole outage |
| Make the call `async` | It would break programs |

**Cost.** `open_feed(None)` blocks its thread for one ordered read, at most for a second. The gateway does not use it.

**Left open at first.** If the query is not answered in that second, a transfer that is saved after the call but dated over 20 s before it is missed. This was thought to need more than f wrong clocks, but an outage suffices:
a block that was proposed before it keeps its time. On replica processes, three replicas were paused, a transfer was sent, the feed was opened 25 s later, and the replicas were resumed. The feed lacked the transfer;
after a pause of 2 s it had it (one run each). The replies do not tell when a block was committed, so a start that includes this transfer would also repeat transfers of any age on a quiet ledger. A fix needs
the commit time in the protocol, or a call that can fail.

**Second fix.** The 20 s now count from the ledger's last record before the call, whose time a doubling and then binary search finds. The blocks that an outage delays are the last ones before it.
The cost applies only if the first query takes over a second: about 20 queries after an outage of ten minutes, and on a quiet ledger the feed repeats the last 20 s of activity, of any age. A repeated transfer shows its id and time, and a missed one shows nothing.
On replica processes, the run above missed the transfer before and had it afterwards, together with one from 24 s before the outage.
The test is `start_a_feed_before_writes_that_were_proposed_before_a_long_outage`.

**Still open.** Of two blocks with records that were proposed over 20 s apart and are both uncommitted at the call, the first is missed. That has been shown only on mock replicas:
`start_a_feed_before_uncommitted_writes_that_were_proposed_25_s_apart`.

**Test.** `start_a_feed_before_writes_that_precede_a_step_of_block_time`.
