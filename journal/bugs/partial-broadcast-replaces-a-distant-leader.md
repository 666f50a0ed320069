# A bank's partial broadcast replaced an honest leader at long round trips

**Found by** seed 4,000,016 of `default-limits`, with round trips R of 380 ms.

**How it showed.** An announced request got its certificate after 1.1 s, against a timeout of 0.79 s.

**Cause.** A faulty bank sent a broadcast to the leader alone. The leader presumed that the followers had it, and proposed only its digest. They waited R/2 for their copies and then fetched it.
That delayed the votes for every later block by 1.5R, for which the timeout has only its margin of 200 ms. My first guess, the bank's full blocks, was wrong.

**Fix.** The leader presumes nothing if 1.5R exceeds that margin, so above 133 ms. It sends small bodies along, and waits for the reports of large ones. It already did so for 2 s after any fetch.

**Cost.** At such distances a large broadcast takes a fifth message delay, and small copies use the leader's uplink as far as its window allows.

**Rejected.** A timeout of 3R would add 1.1 s under two censors. Pushing the body once its report is overdue still delays the votes by R/2 + 50 ms, which does not fit at 380 ms.

**Test.** `keep_a_distant_leader_that_alone_has_received_a_broadcast`.

## A second case

**Found by** seed 82 of `default-limits`, after a change to credit had shifted the random streams.

**Cause.** The leader proposed a large broadcast once 2f followers had reported it, and sent it to no other. If one of those is faulty, the quorum needs a follower that must fetch it, with the same delay of 1.5R.

**Failed attempt.** Sending the copies only as far as the uplink window allowed left some bodies unsent. Switched on just before the incident, that still lost the view. Switched on from the start it passed, but only because the whole run differed.

**Fix.** Above 133 ms, every copy that a follower lacks is required. Switched on just before the incident, the seed has no fetch and keeps its leader.

**Cost.** At such distances the leader sends up to f more copies of a large broadcast, and f faulty followers can demand that by reporting nothing. It was not timed.

**Test.** `keep_a_distant_leader_whose_quorum_needs_the_followers_that_lack_a_broadcast`.
