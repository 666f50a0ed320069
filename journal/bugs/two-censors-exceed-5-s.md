# Two censoring leaders delayed a bank by over 5 s at long round trips

**Found by** an independent model tester of ordering.

**How it showed.** With two censors in a row, a bank waited 6.6 s at round trips of 200 ms. That includes the time until its SDK sends the request to the followers. The table omits that time.

**Cause.** Each censor's view took about ten round trips: the first commit, the announcement, five vote delays until it is late, and the view change. In the first, the request must also become overdue.

**Fix.** Three changes, measured only together:

- The time for which an announcement may be due has the same upper limit as the time without a commit, until f views have failed. That is three round trips at 380 ms, of which an honest leader that lacks the body needs two.
- A due announcement survives the view change. The next leader got it when it was made, so it is due from the time at which that leader could propose.
- A request that no proposal names is overdue up to a round trip sooner.

| The wait of a request that the followers hold, in the simulator | 100 ms | 150 ms | 180 ms | 200 ms | 380 ms |
|---|---|---|---|---|---|
| Before | 3.5 s | 4.6 s | 5.2 s | 5.7 s | 9.6 s |
| Followers announce at a view's first commit, not two vote delays later | 3.2 s | 4.2 s | 4.8 s | 5.2 s | 8.8 s |
| Not kept: also late after two round trips and 150 ms, instead of five | 2.9 s | 3.6 s | 4.0 s | 4.3 s | 6.8 s |
| The fix | 2.9 s | 3.7 s | 4.1 s | 4.2 s | 4.8 s |

**What remains.** By calculation, a first censor that names the request in a block that never commits gains 280 ms at 380 ms, and a second that delays its first commit gains 570 ms.
Such a pair exceeds 5 s above about 300 ms. Each further cut would take the last spare round trip from an honest leader.

Through the SDK, two plain censors at 380 ms also exceed it: in the simulator a bank got no answer for 5.45 s, and its slowest call took 5.9 s. The table omits the SDK's 500 ms before it broadcasts, and the ways to and from the replicas.
Of 22 pairs of lies, the worst began with a leader that throttles the lanes, at 6.3 s. `answer_every_call_within_5_s_under_two_censors_at_380_ms` is expected to fail. No further fix was tried.

**Cost.** At 380 ms an honest leader has one round trip to spare instead of four, so a dropped announcement at f+1 followers can end its view. After f such views the longer limit applies.

**Tests.** `serve_a_bank_within_5_s_under_two_censors_at_380_ms` failed before. `keep_the_leader_at_long_round_trips_while_a_bank_withholds_requests_from_it` guards the honest leader.

**Later,** with [one timeout](../decisions/relay-budget-and-one-timeout.md): At round trips of 380 ms the slowest call takes 5.3 s, and a bank has no answer for 4.5 s.
