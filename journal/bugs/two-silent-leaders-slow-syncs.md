# Two leaders that withhold proposals stop commits for over 5 s with slow syncs

**Found by** an independent model tester of the core, in seven of seven runs on real processes.

**How it shows.** With 20 ms round trips and 350 ms syncs, or 180 ms syncs and one site 200 ms away, two leaders in a row that send only heartbeats stop commits for 5.2 to 5.6 s.

**Cause.** Each of the two views lasts 1.8 s less two round trips. That leaves no time for the two syncs of each view change and the three of the first commit.

**Tried and undone.** The limit was shortened by two syncs as well, down to the time that a commit needs. The simulator's longest gaps, of three seeds:

| Round trip, sync in ms | Before | With the change | Honest leaders replaced in 10 s without a fault, with the change |
|---|---|---|---|
| 20, 280 | 3.9 s | 2.8 s | 3 |
| 20, 350 | 5.4 s | 4.2 s | 2 |
| 100, 280 | 5.3 s | 5.0 s | 0 |
| 200, 180 | 5.2 s | 5.0 s | 0 |

Without the change the first two rows keep their first leader until the fault; at 380 ms syncs one is replaced either way. So the limit cannot be shorter without replacing honest leaders in plain operation, which is worse.
A fix needs fewer syncs per view change, which changes what the voting record guarantees after a crash.

**Test.** `resume_within_5_s_after_withheld_proposals_with_syncs_of_280_ms` is expected to fail.

**Fixed** by [one timeout](../decisions/relay-budget-and-one-timeout.md). A view change now takes one sync instead of three, and the timer ends at a prepare certificate. The gap is 3.7 s, and the test passes.
