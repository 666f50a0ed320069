# A transfer that was queued for long could not be returned

**Found by.** An independent model testing release 0.4.

**How it showed.** After 400,000 other transfers between its write and its end, each return, recall and repeat timed out.

**Cause.** An end that had left the state was found by reading the feed from the write, and each retry started again.

**Fix.** Under rules 5 the id index has a link to the end; the calls took 1.0 to 1.3 s. For an earlier end the client remembers where its scan stands, so retries through one gateway continue. [Decision](../decisions/payment-links.md).

**Test.** `processes/returns.rs`: `find_an_expired_end_without_reading_the_feed_before_it`, `continue_the_scan_for_an_end_without_a_link_where_the_last_call_has_left_it`.
