# Does a state transfer repeat without end?

**Found by** the simulator with tiny settings, and kept as a limit: a transfer repeats if more than `catch_up_bytes` of blocks commit during it.

**Finding.** No change was needed at the default segment size. A repeat keeps the tables and the id index in memory and fetches only the new records, so it lasts *c* + *uT*, where *T* is the duration
of the one before and *u* the load's share of the link. That converges to *c* / (1 − *u*). At the peak rate `catch_up_bytes` holds roughly 40 s (computed, at 100 bytes per transfer).

Simulated time, an empty disk, a load of 409 kB/s, and ordering holding only 6 s of blocks:

| Round trip | Link / load | Records per segment | Result |
|---|---|---|---|
| 20 ms | 3 | 1,024 | One repeat; 12.8 MB received for a history of 13.4 MB |
| 20 ms | 1.5 | 1,024 | Four repeats; 28.5 MB for 28.3 MB |
| 380 ms | 2 | 16,384 | Behind by 10.0, 6.9, then 5.2 s, and done |
| 380 ms | 2 | 65,536 | Behind by 7.6, 10.3, 7.0, then 5.3 s, and done |
| 380 ms | 2 | 1,024 | Behind by 12.5, 18.1, then 20.1 s; stopped there |

**What remains.** The last row seals ten segments a second, against one in four seconds at the peak rate with the default size. By reading, its page hashes are requested before any records and do not open a peer's window,
which leaves the link idle. A link that is slower than the load, or within a few percent of it, cannot work. `catch_up_stalled` reports both.

**Test.** `converge_in_repeated_transfers_on_a_link_twice_as_fast_as_the_load`. It passes on the earlier code too.
