# Uneven links stopped commits

**Found** by an independent model, on real processes: with one replica down, two at 30 Mbit/s and four at 500, a burst of 800 banks stopped commits for 19 to 21 s.

**Cause.** A session awaited the grants of all but f *connected* replicas, and sent the (f+1)-th highest size. So the fast replicas alone released broadcasts to a thin link that the quorum needed.

**Fix.** It awaits 2f+1 grants and sends what they all cover; the allowance likewise. See [the decision](../decisions/link-rate.md).

**Tests.** `carry_a_burst_while_one_replica_is_down_and_two_have_thinner_links`, which was an expected failure, and `follow_the_smallest_grant_of_a_quorum_while_two_replicas_are_down`.
