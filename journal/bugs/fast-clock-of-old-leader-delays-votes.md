# A leader of release 0.4 with a fast clock delayed every vote and kept its view

**Found by** an independent test of a mixed network, which measured 0.56 s per call with a clock that was 1 s fast.

**How it showed.** With 1 s, the repetitions replaced the leader for its timeouts. With 0.75 s it stayed, and calls took 0.28 s instead of 0.03 s, among four replicas and among seven, of which three were new.

**Cause.** 0.4 dates a block by its own clock, and since [`one-fast-clock-expires-offers-early`](one-fast-clock-expires-offers-early.md) voters wait until it is at most 0.5 s ahead. A wait within the timeout caused no complaint.

**Fix.** An honest leader's block time never makes a voter wait. So a follower calls its leader faulty once proposals have waited for 700 ms. Calls now return to 0.03 s after one view change.
A block time after the calendar time does not count: it stems from the parent, and another leader would choose the same.

**Rejected on paper.** Calling the leader slow needs 2f complaints, but f+1 new voters suffice to delay a quorum.

**Cost.** One view change whenever such a replica leads.

**Test.** `replace_a_leader_whose_block_time_delays_each_vote_by_less_than_the_timeout`, which measured 180 ms before.
