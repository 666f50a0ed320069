# The inbox and the feed passed a record whose original a replica still had

**Found by** an independent test on real processes.

**How it showed.** After a view reset, the only holder of a segment stopped while the others were refilling. A camt.056 arrived without its original, and the cursor advanced. A later read had the whole message.

**Cause.** The fix of [a gap that stopped a feed](archive-gap-stops-live-feed.md) made every lack of history an error of its event alone. But a query fails with `history_unavailable` as soon as 2f+1 replicas lack
the records, and a timeout after f+1 counted too. The details of an original had the same mistake.

**Fix.** The read of a linked record is final only if every replica lacks it, or if it is `too_old`. Otherwise it waits until its timeout and fails the page, as do unreachable details of an original.
Such a wait is not charged to the sender's budget, because the repeated read would then pass the record as `throttled`.

**Cost.** While the archives have a gap and a replica does not answer, a record that names the gap stops the feed of its bank, whoever has sent it. A look-up that needs such a record takes its timeout.

**Not changed.** A replica that has not yet listed its archive answers a refill poll with no segments, so its peers report a gap until their next poll. The reader now waits for that replica too.

**Test.** `pass_no_original_that_an_unreachable_replica_may_have`. `pass_a_false_return_that_names_a_gap_while_a_replica_is_down` is an expected failure for the cost.
