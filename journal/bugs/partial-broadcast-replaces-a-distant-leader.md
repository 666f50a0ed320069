# A bank's partial broadcast replaced an honest leader at long round trips

**Found by** seed 4,000,016 of `default-limits`, with round trips R of 380 ms.

**How it showed.** An announced request got its certificate after 1.1 s, against a timeout of 0.79 s.

**Cause.** A faulty bank sent a broadcast to the leader alone. The leader presumed that the followers had it, and proposed only its digest. They waited R/2 for their copies and then fetched it.
That delayed the votes for every later block by 1.5R, for which the timeout has only its margin of 200 ms. My first guess, the bank's full blocks, was wrong.

**Fix.** The leader presumes nothing if 1.5R exceeds that margin, so above 133 ms. It sends small bodies along, and waits for the reports of large ones. It already did so for 2 s after any fetch.

**Cost.** At such distances a large broadcast takes a fifth message delay, and small copies use the leader's uplink as far as its window allows.

**Rejected.** A timeout of 3R would add 1.1 s under two censors. Pushing the body once its report is overdue still delays the votes by R/2 + 50 ms, which does not fit at 380 ms.

**Test.** `keep_a_distant_leader_that_alone_has_received_a_broadcast`.
