# Two faulty followers kept a slow leader

**Found by** an independent model review of the known limits.

**How it showed.** A leader whose packets took 60 ms longer stayed while two followers never complained.

**Cause.** Replacing a slow leader took 2f+1 complaints, and only 2f followers are certain to be honest. [With 2f](../decisions/slow-leaders.md), liars removed every leader on a ring of sites.

**Fix.** 2f complaints suffice if each follower's round trip to the leader is over twice its (f+1)-th shortest, plus 10 ms. Liars cannot abuse that for long. Let r(x) be that reference of
replica x, and c the honest replica with the lowest. x and c each have f+2 of the replicas within their reference, so with four or seven replicas they share one. Where round trips obey the triangle inequality,
c is then at most r(x) + r(c) ≤ 2 r(x) from x. No honest follower finds c distant, and the leadership stops there at the latest. With more replicas the two sets can be disjoint, and only the limit of one such change per 20 s applies.

**What remains.** Between 1.25 and 2 times the reference, f silent followers still keep the leader. A follower there sees 2f complaints and f denials, exactly as on the ring when f liars accuse a healthy leader
from which f honest followers are far. A rule that replaces the one replaces every leader of the other.

**Cost.** Heartbeats have a third kind of complaint. Liars can move the leadership away from a site that is that distant from f honest followers.

**Test.** `replace_a_slow_leader_while_two_followers_never_complain` failed before.
