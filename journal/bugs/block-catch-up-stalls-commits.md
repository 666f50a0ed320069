# Replicas reported `ready` while 19,000 blocks behind

**Found by** an independent model tester of ordering.

**How it showed.** Two replicas were paused for 110 s. A second after they resumed, both were `ready` and `can-stop` said yes. Two crashes then stopped commits for 7 s.

**Cause.** The lag detector counted at most 250 ms per observed commit, so a pause of any length counted as 250 ms. The replicas fetched 96 blocks per round trip.

**Fix.** A replica reports `catching_up`, also to its peers, if it lacks over 1,024 committed blocks, or over 64 for longer than a fetch takes. The fetches are bounded in bytes; see `bugs/distant-replica-never-catches-up.md`.

**Rejected.** Leaving such replicas out of the timers' quorum: a faulty leader can keep a distant follower behind, and with two liars would then stop every timer.

**Cost.** None measured.

**Test.** `report_catching_up_after_an_isolation_until_the_blocks_have_arrived`.
