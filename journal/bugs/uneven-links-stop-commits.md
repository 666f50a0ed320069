# A burst stops commits when one replica is down and two have thinner links (open)

**Found by** an independent model testing release 0.4.

**How it showed.** One replica is down, two have 30 Mbit/s and four 500. 800 banks submit 1,000 transfers each, and nothing commits for 20 s. With every link at 30 Mbit/s, the gap is 0.15 s.

**Cause.** `take_grant` needs all but f of the *connected* replicas, so four grants of the fast replicas release a broadcast to the thin ones, of which the quorum needs one. `record_allowance` counts in the same way.

**Open.** No fix was tried. The simulator shows it with its present model of TCP: 300 banks, 20 and 500 Mbit/s, a gap of 2.8 of 3 s.
Requiring a quorum of grants would let f faulty replicas withhold credit from a bank that cannot reach one honest replica, and `repeat_the_demand_on_a_new_connection_and_not_wait_for_disconnected_replicas` asserts the present count.
The other option is to send a replica its copy only after its own grant.

**Test.** `carry_a_burst_while_one_replica_is_down_and_two_have_thinner_links`, expected to fail after its control with even links has passed.
