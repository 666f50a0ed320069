# With slow syncs, censoring leaders delay a bank by over 5 s (open)

**Found by** an independent model tester of ordering.

**How it shows.** At round trips of 20 ms, two censors in a row added 5.4 s to a bank's slowest call with syncs of 150 ms, 7.0 to 8.1 s with 250 ms and 10.7 s with 370 ms. One censor added 5.6 s at 370 ms.
Other banks were served. Format version 2 takes 9.7 s at 250 ms.

**Cause.** By reading, `compute_max_due_time` allows five syncs per view, and the announcement, the view change and the first commit take more. The total is about 1.6 s plus 25 syncs.

**Tried and undone.** A proposal waits for no sync, so a follower complained about a due request that no proposal named while proposals kept arriving. In a new view that time ran from the first proposal.

- A: the limit is `compute_max_due_time` without syncs.
- B: it is at most 550 ms plus five round trips, as with fast disks.
- C: as B, and such a request is announced two syncs sooner.

The longest time without an answer for a bank under two censors, in the simulator, with one seed:

| Round trip, sync in ms | Before | A | B | C |
|---|---|---|---|---|
| 20, 150 | 5.6 s | 5.6 s | 3.9 s | 3.6 s |
| 20, 250 | 8.0 s | 7.6 s | 5.3 s | 4.8 s, with five view changes instead of two |
| 150, 150 | 7.7 s | 6.8 s | 6.5 s | 6.2 s |
| 100, 280 | 10.0 s | 8.6 s | 7.7 s | 7.2 s |

With 20 and 370 ms the runs are not comparable: the unchanged code already had three view changes, and A, B and C had three, two and four.

**Why none was kept.** Only C meets the limit at 250 ms, and it replaces honest leaders. B meets it in one row of four. By reading, it does nothing against a censor that names the request in a block that never commits,
and it can blame an honest leader, which proposes empty blocks while its uncommitted bytes or a lane's weight wait for syncs.
The rest is the two view changes and the last commit, so a fix needs [fewer syncs per view change](two-silent-leaders-slow-syncs.md).
The [case at round trips of 380 ms](two-censors-exceed-5-s.md) has no allowance for syncs to remove, and was not run with these changes.

**Test.** `answer_every_call_within_5_s_under_two_censors_with_syncs_of_250_ms`, an expected failure.

**Later,** with [one timeout](../decisions/relay-budget-and-one-timeout.md): The slowest call takes 4.8 s with syncs of 250 ms, and 5.6 s with 300 ms.
