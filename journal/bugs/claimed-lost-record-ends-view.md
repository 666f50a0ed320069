# A follower that claims a lost record ends a view (no fix is possible)

**Found by** an independent model review of the protocol.

**How it shows.** A faulty follower asks for a view change as if it had lost its voting record, and an honest leader is replaced. In the simulator two such followers caused two view changes in 8 s, with a longest commit gap of 55 ms.

**Why no check can refuse it.**

1. A faulty replica can erase its own disk and then run the honest program. Its peers receive the same messages as from an honest replica whose disk has failed, so they must treat both alike.
2. The honest one must vote again. Otherwise each lost disk would use up one of the f faults for as long as the leader stays.
3. It cannot vote in the current view, even at heights above all that its peers have seen. It may have sent a timeout and a report for that view to the faulty replicas alone, together with evidence that only they still hold.
   A block that later committed with its vote would be missing from that report, and they could start the next view without it.

So the view must end, on a claim that a faulty replica can make. What can be bounded is the rate: once per 20 s on average per replica, and only after the view has committed for 5 s.

**Considered.** Keeping the same leader in the next view is still a view change, with the same gap. Granting the request only once the quorum needs the replica would put its view change into the next failure, and leave a repaired replica not ready until then.

**Test.** `keep_the_leader_while_a_follower_claims_a_lost_record` is expected to fail.
