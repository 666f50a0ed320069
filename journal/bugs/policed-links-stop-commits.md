# Policed links stopped commits

**Found** by an independent model, on real processes: behind policers of 30 Mbit/s, a burst of 1,500 banks stopped commits for 18 to 21 s.

**Cause.** The peers' queueing delay was the only sign of a full link, and a policer adds none. Grants were also paced only by a rate, which the policer's bucket inflated, so 1,000 of them were outstanding at the first loss.

**Fix.** A window bounds the granted bytes that have not arrived, and loss with stalled requests limits the rate to what was delivered. See [the decision](../decisions/link-rate.md).

**Tests.** `grant_only_what_a_policed_link_delivers`, which was an expected failure, `grant_little_while_no_granted_bytes_arrive` and `carry_a_burst_behind_policers_while_two_replicas_are_down`.
