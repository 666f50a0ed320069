# A feed that stayed open across a lossy view reset skipped transfers

**Found by** an independent model tester of the clients, as a suspicion from reading.

**Showed as.** The feed went on from its cursor without an error, and so skipped the records that reused the indexes before it.

**Cause.** A page names only record indexes, and a cursor was checked only when the feed was opened.

**Fix.** A reset restarts the replicas, so f+1 of them connect anew before the next page. The feed then reads the reset number. If that is not 0, it reads its last entry
and the range up to its cursor again, and ends with `InvalidCursor` if they differ. The bank resumes from an earlier cursor, as the runbook says.

| Rejected | Why |
|---|---|
| Ending every feed at a reset | Most resets lose nothing |
| Comparing only the cursor with the size of the history | A busy ledger passes the cursor before the feed has subscribed again |
| Holding pages until the comparison ends | After any outage, the feed would wait behind the client's queued writes |
| Moving the cursor back | The consumer has already booked the dropped transfers, and must learn of that |

**Cost.** One ordered read per feed after an outage, and two or more queries on a network that has had a reset. A feed keeps a copy of its last page with entries.

**Limits.** A few pages can precede the error. A stored cursor names no history, so a reopened feed cannot tell; nor can one that has returned no entry, about records before its start.

**Second fix.** A feed that was reading a gap saw the reconnection only after the gap, when its last page was already from the new history. An independent model tester of the SDK showed it skipping 990 saved transfers.
After each read of a gap the feed now checks a count of reconnections. If that has changed, it starts the comparison and reads the rest of the gap anew, which costs one round of pages.
That stalled feeds on slow links; see [the correction](feed-gap-restarts-on-reconnect.md).
Dropping the queued live pages instead would have delayed a feed whenever its client connects. The test is `end_a_feed_that_reads_a_gap_during_a_reset`; without the fix it failed in one of two runs, since a stale live page can reveal the reset by chance.

**Test.** `end_only_the_feed_whose_records_a_reset_has_replaced`, on replica processes. Its first version gave both feeds to one bank, and failed:
an unread feed had buffered the dropped transfers, so it was rightly ended too.
