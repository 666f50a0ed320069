# With long round trips and two peers down, a transfer asked for ever for a piece that nobody had

Found by an independent model tester of the state.

**How it showed.** At 380 ms round trips, a replica with an old, incomplete state stayed in `transferring` without a retarget or an alarm. It was the fifth replica, so nothing committed.

**Cause.** One set recorded both whom not to ask again and who had refused, and each retry cleared it. Refusals gave no response time, so every request was overdue after 100 ms and the retry came before the third refusal.

**Fix.** Refusals accumulate across retries. A piece is unavailable when more than f peers have refused it and every other has refused it too, lied, or let a request expire; that replaces a wait of 100 ms. Refusals measure the round trip too, and every time limit is added to the (f+1)th longest round trip, which f peers cannot inflate. The 4 s after which a repair or a refill gives up grow with it as well, because a request may have to ask each peer in turn.

**Rejected.** Retargeting on a timer. Honest peers always answer, so within the fault model it adds nothing, and on a slow link it discards work.

**What failed.** A first version gave up on a piece once the remaining peers were overdue. After a view reset from one backup, on an overloaded machine, six replicas stayed at 0% for a minute. Their only source was slow, so they could cancel the image before each answer.

**Cost.** The first retarget waits about 2 s for peers that are down. A request that a peer withholds is repeated one round trip later than before.

**Tests.** `retarget_while_two_peers_are_down_at_any_round_trip`. `load_six_empty_disks_from_one_slow_holder` covers a slow single source, and `refill_the_archive_from_the_only_holder_at_any_round_trip` guards the longer timeout.

Fresher targets made retargets rare in the simulator: 2 in 1,000 seeds, which must reach every path. An interrupted transfer now sometimes stays cut off until the peers have deleted its target, which gives 7.
