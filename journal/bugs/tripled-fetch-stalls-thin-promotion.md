# A promoted observer on a thin link fetched its backlog three times

**Found by** an independent test of the fix of [promoted-observer-waits-for-hung-voters](promoted-observer-waits-for-hung-voters.md), which caused it.

**How it showed.** Seven voters, an observer behind 20 Mbit/s, a burst of 20,000 payments just before its promotion, and two hung voters. It fetched up to 40 MB for a backlog of 8 MB, and commits stopped for 17.6 to 22.8 s.

**Cause.** After the seal it asked f+1 voters for every missing span. The copies filled its link, so answers missed their timeout of 2 s, were dropped, and were asked for again.

**Fix.** It sends no duplicates while f+1 voters are slow, so that faulty ones alone cannot disable them. A voter is slow for 16 s after an answer that took 125 ms more than two round trips, or until a fast answer of at least half that size.

**Measured** on a loaded machine. In ten runs the observer fetched 6.6 to 11.8 MB, and commits stopped for 3.4 to 5.0 s in eight, and for 6.6 and 6.7 s in two. Six of the runs traced the requests: none was a duplicate, including in the run with 6.6 s. A build from before the duplicates stopped for 4.2 and 5.8 s. The earlier bug's case, with a fast link and a round trip of 350 ms, still stops for 3.6 to 3.8 s.

**Rejected on paper.** A limit on the number of missing spans: one span can hold the whole burst. A duplicate after a time without answers: parallel answers on a thin link all arrive late.

**Cost, and what remains.** On a slow link a hung voter again costs 2 s, and the backlog must still cross the link, so the bound of 5 s can be missed. A distant link on which TCP needs over two round trips per answer also counts as slow; that was not measured. Late answers are still dropped.

**Tests.** `stop_duplicating_requests_on_a_congested_link`, which counted 36 requests for 12 blocks before. `fetch_the_last_blocks_on_a_congested_link_without_waiting_for_a_hung_voter` is an expected failure.
