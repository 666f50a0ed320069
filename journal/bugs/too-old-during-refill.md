# A statement was `too_old` while the archives were refilled

**Found by** an independent model tester, once, just after six replicas had lost `state` and kept their archives.

**Cause.** A replica answered `too_old` for any expired record that it lacked, whether it was pruned or about to be refilled.

**Fix.** The archive's maintenance publishes the segments that are known to be unobtainable: pruned, unreadable, or offered by no peer. A query that lacks any other segment
waits, and continues where it stopped. At most 1,024 wait.

**Rejected.** Silence for every gap: the id index needs `too_old` to skip an old one. `throttled`: f+1 of those would outrun the pages of f+1 holders.

**Cost.** `too_old` for a gap comes after the next listing and the peers' answers, or 3 s after the first poll if a peer is down. A peer that falsely offers a segment delays it
until that download has stalled.

**Tests.** `answer_no_too_old_for_a_gap_that_can_be_refilled` and `answer_too_old_for_a_gap_that_no_peer_can_refill`. The tester's run was not repeated.
