# A dropped announcement replaced an honest leader

**Found by** the simulator's seed 552, after an unrelated change had altered its draws.

**How it showed.** Almost a second after the last fault, two followers suspected an honest leader because announced requests committed late.

**Cause.** An announcement was sent once per connection, and became due with the acknowledgements of 2f other peers. If the leader had missed it or its
requests, it could never meet the deadline. The seed dropped messages at random; the product drops them when a budget or a queue is exhausted.

**Fix.** A follower repeats a due announcement to the leader if no block names its requests within 100 ms plus two vote delays. The deadline stands.

**Cost.** A leader that delays announced requests receives their digests again, and can ask for their bodies again.

**Test.** `keep_the_leader_that_has_missed_an_announcement_or_its_requests`.
