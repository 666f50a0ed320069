# A leader that no bank could reach stayed if the load rose

**Found by** an independent model tester of ordering.

**How it showed.** The banks could connect to neither the leader nor its successor when 60,000 transfers/s started, with round trips of 150 ms. The successor stayed and served only the lanes.
The p50 was 4.1 s, and in 25 s 383,443 calls took over 5 s or got no answer. With two followers unreachable instead, the p50 was 0.43 s.

**Cause.** Followers saw that the leader delayed the banks, but attributed every delay after a rise of the load to overload. The steady load is not updated while the leader is slow, so that lasted as long as the load.
Nothing told a follower whether the requests could reach the leader at all.

**Fix.** The bank loops tell ordering when a bank's last connection closes, and heartbeats carry the number of connected banks. Overload does not explain delayed banks if the leader reports under two thirds
as many as the follower has. Other replicas can change neither number. The required complaints and the limit of f slow leaders in a row are unchanged.
In two runs of the same case on real processes, both leaders were replaced: the p50 was 0.39 and 0.40 s, the p99 3.5 and 3.6 s, and no call took 5 s.

**Failed attempt.** Counting the banks that had sent a request within 3 s needs no connection timeout. But it replaced leaders from which connected banks withhold requests, and three tests in `lane_saturation.rs` failed.

**What remains.** A replica closes a silent connection after 45 s. A leader whose open connections are silently cut as the load rises can stay that long. The simulator closes them after 0.9 s, so the expected failure `replace_a_leader_whose_bank_connections_are_silent_but_open` announces the sessions again.
A faulty leader can overstate the number, as it can [pad the load](second-slow-leader-stays.md).

**Cost.** A heartbeat has four more bytes, so replicas of wire version 3 with and without the field cannot run together. Over a third of the banks can move the leadership under overload by disconnecting from the leader.

**Tests.** `replace_two_leaders_that_no_bank_reaches_while_the_load_rises` and `replace_a_leader_that_loses_its_banks_as_the_load_rises`. Without the new rule the view does not change in either, and the p50 is 0.82 s.

**Overload.** With `--seed 1 --banks 200 --rate 5000 --cores 1 --mbit 200`, the simulator's cases `overload` and `full-links` miss their targets with and without the change.
Their view changes went from 5 to 2 and from 3 to 6, in one run each. Whether the new rule causes either difference is not isolated.

**Later,** with [one timeout](../decisions/relay-budget-and-one-timeout.md): The counts of banks are gone. Such a leader stays, and the banks use followers.
