# Four states in which a bank waited for credit for seconds

**Found by** reading the code, after an independent test had once seen a commit gap of 8.3 s under overload with live feeds, and large banks without answers while others had them.

| State | Without the fix, in a unit test | Fix | Test |
|---|---|---|---|
| The bucket owed a large grant in bytes, and the rate then fell, as when the granted writes' live pages fill the uplinks. 4 MiB at the lowest idle rate are 8.4 s | No bank got a grant for 4.4 s after one of 3 MB | The debt is at most 500 ms of the present rate | `grant_within_1500_ms_when_the_rate_falls_after_a_large_grant` |
| Single calls need no grant and were paid first. During a queue the rate is below the arrivals, so the bucket never became positive | No grant for 2.5 s, when the test ends | A quarter of the rate is reserved for waiting claims | `grant_a_backlog_while_requests_without_a_grant_exceed_the_rate` |
| A demand waits in proportion to its `min_bytes`, and stayed after its submission had timed out. 512 KiB among 1,800 backlogs at 20 Mbit/s are six minutes | The next backlog sent no demand | A demand for twice the next request or more is replaced | `replace_the_demand_of_a_large_submission_that_has_timed_out` |
| On a full link, each refusal by one recovering replica made the request wait for a further grant, ahead of the queue | A demand for each refused request | No copy is sent of a request that a quorum has | `spend_grants_on_copies_only_if_no_quorum_has_the_request` |

**Not shown.** That the first state caused the gap of 8.3 s follows only from the matching figure. Six overloads with feeds on real processes before the fix, with 2 to 40 banks at 20 Mbit/s, had no gap above 0.4 s apart from the injected outages.

**The unsent calls were no stall.** With 25,000 calls/s for 14 s, feeds, a paused replica and an outage of 4 s, every second after the outage committed about 12,000, which is what those uplinks carry with feeds.
The backlog then outlasts the timeout of 30 s: 6,470 calls were not sent, and 2,637 with release 0.4 at the same rate of commits, in one run each.

**Cost.** While requests without a grant exceed the rate, a replica admits a quarter of that rate more than before. The profile `links` [fails more seeds](../decisions/link-rate.md#a-second-attempt-at-policers).
The simulator's case `steady` on idle links has the same figures as before.
