# A replica stayed behind while small segments were sealed quickly

**Found by** a simulator seed with four records per segment, 250 segments a second and round trips of up to 70 ms.

**How it showed.** Each transfer took 5 s, in which the whole retention had expired, so the next one started over. The link was idle.

**Cause.** Every limit of a transfer was a count that suited requests of 1 MB: 24 per peer, 12 segments per 20 ms of round trip, 64 partitions of the id index. With small segments they capped it at about 200 segments a second.
At 380 ms a second cause appeared. The first request was overdue, which halved each window to one, and only an answer with records widens a window. The records had expired before their turn, so none ever came.

**Fix.** Up to 16 small requests count as one of the full size, in the least, the first and the largest window. The number of segments in flight follows the peers' windows, and no longer the round trip. The default segment size is not affected.

**Tried.** Raising only the largest window passed at 70 ms and failed at 380 ms, by the second cause. With the segments fixed, the partitions of the id index were the next limit.

**Rejected.** One request for many whole segments would remove the limit altogether. But the simulator uses small segments, and would then test a path that no real network takes.

**Later.** 500 segments a second at 380 ms, with 4 s of retention and of blocks, finished only with [one request per segment](../decisions/segment-batches.md).

**Side effect.** The expected failure `refill_without_archives_while_broadcasts_take_half_of_the_link` began to pass, because its 400 kB now fit in the windows and queue on the link. That is no fix, so it now has 2 MB, and the small case is an ordinary test.

**Tests.** `catch_up_while_hundreds_of_segments_are_sealed_per_second` and `outrun_hundreds_of_segments_a_second_without_archives`.
