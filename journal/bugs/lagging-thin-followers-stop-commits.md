# An overload leaves a replica behind, and commits stop when it is needed

**Open; the catch-up is shorter. Found by** two independent tests, on real processes.

**How it shows.** Four replicas have equal links of 20 Mbit/s, and 20 banks offer 40,000 transfers/s. In every run one replica fell behind, by 87,000 to 192,000 operations within 12 s. Another replica was then killed:

| Version | Commit gap in two runs, s |
|---|---|
| Release 0.4 | 2.7, 1.6 |
| With enforced credit | 2.9, 8.1 |
| With [bounded waits](demands-wait-for-seconds.md) | 1.5, 4.8 |

**Cause.** Banks send at the rate of the fastest 2f+1 replicas, which fills every link. A replica that is late once has no bandwidth to catch up, and its fetches displace the broadcasts. Its own lower grants are not awaited.

**Not built.** Sessions could also await congested replicas beyond the quorum, but a faulty one would then set the rate of an overload. A bounded delay or a smaller use of each grant changes nothing, because the other replicas grant the rest to other banks.
The replicas would have to lower their rate by a bounded share while a connected peer lags, which needs its height in the scheduler, and helps only a link that is at most that much thinner.

## Two thin followers

Of seven replicas, two have 20 Mbit/s and five 500. 200 banks send 130,000 transfers/s, 1.7 times what a thin link carries. After 10 s a fast follower is killed, and commits stopped for 19 to over 40 s.
The load is 35 MB, of which a thin link has carried about 22. The other 13 MB need 6 s at 2.3 MB/s, so no catch-up meets 5 s.

**The bytes,** by `ss` and by temporary counters of each message kind. In one run of 17 s, a thin replica received 13 MB from banks and about 25 MB from its peers.

| Source | Fix |
|---|---|
| New requests of the banks, 6 to 12 MB. Sessions await the thin replica once the quorum needs it, and it granted what its fetches left | While `catching_up` on a full link, it grants nothing to backlogs. Debts and small demands are served. Banks' input then fell to under 0.1 MB/s in most seconds |
| Each new leader sent it the bodies of proposals that could not commit | Far behind, it reports a height of 0, and leaders omit it as they omit a replica that is not ready |
| It fetched those bodies too, and announced requests from each follower | While behind, it fetches only committed blocks, and acknowledges announcements as a replica that does not vote |

One uncommitted request reached such a replica 66 times in 4 s in the simulator, whose test drops each copy: 39 from lanes, 3 from leaders and 24 by fetches. Now it gets none.

**Result.** Development builds on a machine with a load average of 170 to 240: 17 s before and 13 s with the last two rows, in one simultaneous pair; 11.3 s with all three in both runs of the finder's script, and 11.1 and 14 s before the correction below.
What remains beyond the 6 s: the banks' socket buffers drain for 2 to 4 s, fetches that time out meanwhile are repeated (3 MB), and heartbeats, headers and view changes take 4 MB. Views still rotate.

**What failed.** Leaders first omitted every impaired follower whose reported height was 64 blocks behind. At 500 blocks/s a round trip of 150 ms alone exceeds that, so a distant replica never voted again; an existing test found it.

**Cost.** A bank that reaches only 2f+1 replicas sends 4 KiB in 8 s while one of them catches up over a full link.

**Why the lag has no bound.** With a load of L and a link of C, the debt grows by L - C per second, and 5 s of the link repay 5 C: here 11.5 MB, reached after about 9 s. Only L <= C bounds it.
But f faulty replicas can read, grant and vote exactly as honest ones on thin links do, so any rule that lowers L to their C lets them set the rate: at the supported 20 Mbit/s, a fiftieth of 1 Gbit/s.
A safe fix would let a replica vote at the head before it has the committed bodies. Checkpoints need 2f+1 executions and bound the run-ahead, so that changes agreement; it was not attempted.

**Tests.** `send_no_uncommitted_bodies_to_a_replica_that_is_catching_up` and `defer_backlogs_only_while_a_catch_up_has_a_full_link` fail without the fixes. `resume_within_5_s_when_an_overload_needs_a_replica_with_a_thinner_link` is an expected failure.
