# A feed without a cursor omitted later transfers

**Found by** an independent model tester of the clients.

**Showed as.** `open_feed(None)` omitted 100 of 100 transfers that were saved after the call.

| Cause | Fix |
|---|---|
| The start was the block time at the first read, less the elapsed time. Block time steps when a leader with a slow clock is replaced | The block time is queried at the call. If that takes over a second, the start is 10 s earlier |
| The feed skipped the sequences that the client had seen, which a lossy reset reuses | The sequence has its reset number, and counts only while that is current |

**Rejected.** Always starting 10 s earlier: every new feed would have older transfers.

**Cost.** One ordered read per feed.

**Sequel.** A transfer [could still be missed](open-feed-misses-transfer-before-time-step.md) if the slow leader committed it ahead of that query, and was replaced within the same second.

**Tests.** `query_the_block_time_when_a_feed_is_opened` and `keep_feed_records_that_reuse_known_sequences_after_a_reset`.
