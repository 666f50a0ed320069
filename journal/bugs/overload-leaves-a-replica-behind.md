# An overload leaves a replica behind, and commits stop when it is needed

**Open. Found by** an independent test, on real processes.

**How it shows.** Four replicas have equal links of 20 Mbit/s, and 20 banks offer 40,000 transfers/s. In every run one replica fell behind, by 87,000 to 192,000 operations within 12 s. Another replica was then killed:

| Version | Commit gap in two runs, s |
|---|---|
| Release 0.4 | 2.7, 1.6 |
| With enforced credit | 2.9, 8.1 |
| With [bounded waits](demands-wait-for-seconds.md) | 1.5, 4.8 |

**Cause.** Banks send at the rate of the fastest 2f+1 replicas, which fills every link. A replica that is late once has no bandwidth to catch up, and its fetches displace the broadcasts. Its own lower grants are not awaited.

**Not built.** Sessions could also await congested replicas beyond the quorum, but a faulty one would then set the rate of an overload. A bounded delay or a smaller use of each grant changes nothing, because the other replicas grant the rest to other banks.
The replicas would have to lower their rate by a bounded share while a connected peer lags, which needs its height in the scheduler, and helps only a link that is at most that much thinner.

**Test.** `resume_within_5_s_when_an_overload_needs_a_replica_with_a_thinner_link` is an expected failure.
