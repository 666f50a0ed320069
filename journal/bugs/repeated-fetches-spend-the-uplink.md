# Followers that repeat fetches spent the leader's uplink

**Found by** the simulator's `RepeatFetches`.

**How it showed.** With 1,000 payments/s, two such followers raised the p50 to 57 ms and the p99 to 129 ms. In one of ten seeds a bank was delayed twice, which a test had stopped showing when it was cut to one seed.

**Cause.** Each peer could fetch 125 MB/s for ever, which is a whole link of 1 Gbit/s.

**Fix.** A peer's quota grows by twice the bytes of each stored block, plus 1 MB/s, and saves up to 192 MiB. The p50 is then 44 ms and the p99 57 ms. An honest peer needs each block once, from any of its peers, so the quota does not slow it.

**Rejected on paper.** Refusing repeated indexes stops only this behavior. A share of `relay_budget_mbit` per peer would slow an honest catch-up. A set of served blocks per peer needs a rule for lost responses.

**What remains.** The saved quota allows one burst, and a faulty follower can reply late without any fetch. A bank that names f+2 repliers, two of them late, has f replies, and needs its retry timeout and one more commit.
Only 2f+1 repliers on every request avoid that. With seven replicas that is a quarter more replies at any load, to save each bank one delay in ten minutes, and was not built. So `delay_no_call_while_followers_repeat_fetches` stays an expected failure.

**Followers that report no requests** were suspected of the same above 133 ms, where the leader sends them every large broadcast. In the simulator at 200 ms, with copies of 1.3 and 1.8 times its uplink, the slowest call rose from 564 to 682 ms and from 326 to 440 ms, and the view stayed.
Only their own connections queue, and the quorum's receipts release the window. That assumes a link that connections share equally; real processes were not tried.

**Tests.** `keep_the_latency_once_followers_that_repeat_fetches_have_used_their_quota` and the ten seeds of `delay_each_bank_at_most_once_while_followers_reply_late` failed without the fix.
`keep_a_distant_leader_while_two_followers_report_no_requests` needed none.
