# A distant replica never became ready after a restart under load

**Found by** an independent model tester of ordering.

**How it showed.** A replica 300 ms from the others restarted under 2,000 transfers/s. Its lag grew from 5,796 to 12,350 blocks in 55 s, and two crashes then stopped commits for 39 s.

**Cause.** It fetched the bodies of 96 blocks per round trip, however small, while the others committed more. It also got no body before the commit, so even with unlimited fetches
it would lag by the block rate times the round trip, and never come within the 64 blocks that readiness requires.

**Fix.** The fetches cover up to 4,096 blocks, within a window of bytes; see `bugs/catch-up-refetches-on-slow-link.md`. A replica whose state has matched says so in its heartbeats, and the leader then sends it the bodies of
every new block, within the budget for its fetches. Its backlog no longer grows, and its lag ends at zero. It still signs nothing until it is ready.

**Rejected.** Readiness by a lag in time: it would weaken the promise of 64 blocks.

**Cost.** The leader sends one more copy of each request while a replica joins. On processes, the replica of the report is now ready after 2.5 s.

**Tests.** `vote_again_after_a_restart_under_load_at_20_and_150_ms` and `vote_again_after_a_restart_under_load_at_380_ms`.
