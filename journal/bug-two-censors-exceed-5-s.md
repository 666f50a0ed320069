# Two censoring leaders delay a bank by over 5 s at long round trips (open)

**Found by** an independent model tester of ordering.

**How it shows.** With two censors in a row, a bank waits 6.6 s at round trips of 200 ms. In the simulator a request that the followers hold waits 3.5 s at 100 ms, 4.6 s at 150 ms, 5.7 s at 200 ms and 9.6 s at 380 ms.

**Cause.** Each censor's view takes about 11 round trips: the first commit, two vote delays until a request is overdue, the announcement, five vote delays until it is late, and the view change.

**Not fixed.** Two options were worked out on paper, and neither was built. Keeping announcements across views saves about three round trips, once. At 380 ms the first censor alone takes over 4 s, so a cap on the
deadline would have to be below the time in which an honest, loaded leader commits an announced request.

**Test.** `serve_a_bank_within_5_s_under_two_censors_at_380_ms` is expected to fail.
