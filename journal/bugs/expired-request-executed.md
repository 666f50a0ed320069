# A faulty leader executed an expired request

**Found by** an independent model tester that reviewed the core, in the simulator.

**How it showed.** A leader withheld a request, and 8 s after its expiry proposed it in a block with `calendar_time = expires_at`. It executed after blocks that were later than
its expiry, in which a look-up could have answered `not_found`.

**Cause.** A request was checked only against its own block's calendar time, which could be 10 s behind the voters' clocks whatever the parent's was.

**Fix.** Under rules version 3 calendar time does not decrease. A leader whose clock is behind repeats its parent's time. A block that a view change keeps for its fast
votes may advance it by 0 to 125 ms, and may not name older rules than its parent. The WAL keeps the checkpoint's own block, so that its signers can still check the child after a restart.

It must decrease after a quorum's clocks were wrong and are corrected, or a step of a day would refuse every request for a day. Voters allow that only if the parent's time is over 20 s
ahead of their clock, which no leader can bring about: they accept 10 s, and a kept chain adds 4 s. Leaders decrease from 30 s and voters accept a repetition up to 40 s, so clocks within 10 s agree.

**Rejected.** Allowing a decrease whenever the voter's clock is behind the parent: a leader dates the look-up's block 10 s ahead, and then returns.

**Cost.** After a leader with a fast clock, or a backward step of under 30 s, calendar time stands still until the clocks reach it, and requests expire that much earlier.

**Tests.** `execute_no_request_after_a_block_that_is_later_than_its_expiry`, three more headers in `execute_no_reported_block_with_an_invalid_header`, and a check of every block that the simulator executes.
