# The second of two slow leaders stayed

**Found by** an independent model reviewer of the leader monitor.

**How it showed.** Two faulty leaders in a row ignored the banks and served only the lanes. The second stayed, with a p99 of 0.7 s.

**Cause.** A successor that was slow too was taken as proof that the leader is not the cause. That follows only once one of the slow leaders must have been honest.

**Fix.** Followers replace up to f slow leaders in a row, and keep only the next.

**What remains.** A faulty leader that pads the load stays, as does one that follows f slow ones of which some were honest. The first sends its followers exactly what an honest leader sends under a flood from a few banks:
full blocks of valid requests, and the lanes served in time. The padding can be those banks' real requests, and only the leader knows what else it has received and how much more it could order. Replacing it means replacing every leader under overload.

**Cost.** A cause that slows every leader without a rise of the load costs f view changes instead of one.

**Test.** `replace_two_slow_leaders_in_a_row` failed before. `replace_a_leader_that_delays_banks_while_a_follower_pads_the_load` is expected to fail: the leader stays, and the p50 is 418 ms instead of 42.
