# A dropped announcement replaced an honest leader

**Found by** the simulator's seed 552, after an unrelated change had altered its draws.

**How it showed.** Almost a second after the last fault, two followers suspected an honest leader because announced requests committed late.

**Cause.** An announcement was sent once per connection, and became due with the acknowledgements of 2f other peers. If the leader had missed it or its
requests, it could never meet the deadline. The seed dropped messages at random; the product drops them when a budget or a queue is exhausted.

The seed then failed again with a second cause. Announcements retire in order, so one whose requests had all committed still counted as late behind an
earlier one that was not due. A follower's slow uplink can cause that without any drop.

**Fix.** A follower repeats an announcement if no block names its requests within 100 ms plus three vote delays, and the echo of a later heartbeat shows that
it is not merely queued. The deadline stands. An announcement whose own requests have settled has no deadline.

**Cost.** A leader that delays announced requests receives their digests again, and can ask for their bodies again.

**Tests.** `keep_the_leader_that_has_missed_an_announcement_or_its_requests` and `keep_the_leader_while_an_earlier_announcement_is_not_due`.
