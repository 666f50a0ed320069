# A promoted observer waited 2 s for lost requests, and commits stopped for over 5 s

**Found by** an independent test of the core.

**How it showed.** Seven voters, 25,000 transfers/s, a round trip of 350 ms. The leader and its successor hung as the promotion's seal committed. The observer entered the epoch 2.4 or 4.3 s after the voters, and commits stopped for 5.4 to 7.5 s, against 2.6 s without a promotion.

**Cause.** It asked one voter at a time for the blocks up to the seal, with a timeout of 2 s. The requests were lost in two ways:

- The voter hung. A voter that owes a poll is asked last, but at this round trip all do.
- Each voter closed the observer's connection on entering the epoch, because its index had left the committee. The last requests are sent at that moment, so this needs no fault. It showed only in the logs, not by reading.

**Fix.** A voter keeps the connection of a promoted observer until the observer closes it, or the next epoch begins. Once an observer has a certificate of a sealed state, it asks f+1 voters at once for each missing span, and takes each block from the first answer.
It now enters 0.6 s after the voters, and commits stopped for 3.74 to 3.77 s in four runs.

**Rejected on paper.** A second request after twice the median round trip loses 0.7 s more. Asking f+1 voters always would multiply an observer's traffic.

**Elsewhere.** A joining or rotated voter asks all witnesses and peers at once for its claim and its handshake. `replica join` waits up to 3 s per round for a hung witness, but before the replica starts, while it counts among the f faults.

**Cost.** At each epoch change, an observer fetches the blocks that it lacks up to f+1 times, [unless its link is slow](tripled-fetch-stalls-thin-promotion.md). Voters of release 0.4 still close the connection, and so do the simulator's.

**Tests.** `fetch_the_last_blocks_of_an_epoch_without_waiting_for_hung_voters` and `answer_a_promoted_observer_on_its_connection_until_the_next_epoch`.
