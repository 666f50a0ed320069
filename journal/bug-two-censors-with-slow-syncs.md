# With slow syncs, censoring leaders delay a bank by over 5 s (open)

**Found by** an independent model tester of ordering.

**How it shows.** At round trips of 20 ms, two censors in a row added 5.4 s to a bank's slowest call with syncs of 150 ms, 7.0 to 8.1 s with 250 ms and 10.7 s with 370 ms. One censor added 5.6 s at 370 ms.
Other banks were served. Format version 2 takes 9.7 s at 250 ms.

**Cause.** By reading, `compute_max_due_time` allows five syncs per view, and the announcement, the view change and the first commit take more. The total is about 1.6 s plus 25 syncs.

**No fix was tried.** A shorter limit for leaders that withhold proposals had replaced honest leaders with slow disks. An untried idea is to complain sooner about a due request that no proposal names.

**Test.** `answer_every_call_within_5_s_under_two_censors_with_syncs_of_250_ms`, an expected failure.
