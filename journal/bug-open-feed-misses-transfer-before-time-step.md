# `open_feed(None)` can miss a transfer before a step of block time (open)

**Found by** reading, during the [fix of the feed's start](bug-open-feed-skips-saved-transfers.md). It has been shown only on mock replicas.

**Shows as.** A leader with a slow clock commits a transfer after the call but before the feed's first query, and block time then catches up, all within a second. The feed starts after that transfer.

**Why it stays.** `open_feed` does not wait, so the feed can only estimate its position at the call, from block time. The replies are the same as if the transfer had been committed
seconds before the call.

| Option | Verdict |
|---|---|
| Always start 10 s earlier | Every new feed, also of `feed --follow`, would repeat transfers that its bank may have booked |
| Start earlier only after a gap in the records' times | Every quiet ledger has such gaps |
| Start earlier only after a view change | A new client does not know the view at the call, and a leader's clock can step within its view |
| Wait for the query in `open_feed` | It would block the caller's executor for a whole outage, and an `async` call would break programs |

A program that needs an exact start awaits `find_feed_range(None)` and opens the feed at its end.

**Test.** `start_a_feed_before_writes_that_precede_a_step_of_block_time`, which is expected to fail.
