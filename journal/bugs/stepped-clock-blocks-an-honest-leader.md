# A clock step blocked an honest leader until a faulty follower's timeout

**Found by** seed 723 of `default-limits`, with four replicas.

**How it showed.** All clocks stepped forward by 45 s for 120 ms. Afterwards nothing committed for 5.2 s.

**Cause.** The f-th slowest follower sets the timeout. That is safe if the leader is faulty, because fewer than f followers then are. It assumed that an honest leader needs no timeout.
But this one had proposed a block during the step. Followers refused it and all its descendants, and the faulty follower's claimed sync made the timeout 4.9 s.

**Fix.** An honest leader no longer depends on the timeout after a clock fault.

- While nothing commits, it checks its uncertified proposals as a follower would, and hands over if one is unacceptable.
- If only the followers' clocks were wrong and its window is full, it repeats its last proposal. Followers used to ignore that, and now check it again.

**Rejected.** Halving the longest delay that a follower can claim leaves 3 s, and 3.9 s after one failed view, which is too long with slow syncs.
A follower that has refused a proposal could use the short timeout. But one that accepted it during the step would not, and f+1 must complain.

**Tests.** `hand_over_after_proposing_with_a_stepped_clock` and `vote_for_a_refused_proposal_after_the_clock_is_corrected`.
