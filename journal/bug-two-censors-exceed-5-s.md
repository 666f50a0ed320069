# Two censoring leaders delay a bank by over 5 s at long round trips (open)

**Found by** an independent model tester of ordering.

**How it shows.** With two censors in a row, a bank waited 6.6 s at round trips of 200 ms. That includes the time until its SDK sends the request to the followers. The table omits that time.

**Cause.** Each censor's view takes about ten round trips: the first commit, the announcement, five vote delays until it is late, and the view change. In the first, the request must also become overdue.

| The wait of a request that the followers hold, in the simulator | 100 ms | 150 ms | 180 ms | 200 ms | 380 ms |
|---|---|---|---|---|---|
| Before | 3.5 s | 4.6 s | 5.2 s | 5.7 s | 9.6 s |
| Kept: followers announce at a view's first commit, not two vote delays later | 3.2 s | 4.2 s | 4.8 s | 5.2 s | 8.8 s |
| Not kept: also late after two round trips and 150 ms, instead of five | 2.9 s | 3.6 s | 4.0 s | 4.3 s | 6.8 s |

**Not fixed.** An honest leader that lacks the body commits it two round trips after the announcement is due. So the last row leaves it no round trip for a dropped announcement or a full window, and still misses 5 s at 380 ms.
Even without margins, two views and a commit take 14 round trips: 2 until the request is overdue, twice 4.5 for announcement, deadline and view change, and 1.5 for each new view's first commit.
That is 5 s at 360 ms. Only an order that does not depend on one leader would do better.

**Tests.** `serve_a_bank_within_5_s_under_two_censors_at_180_ms` passes, and the one for 380 ms is expected to fail.
