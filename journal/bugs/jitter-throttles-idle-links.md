# Jitter throttled idle links

**Found** by an independent model, on real processes: when 0 to 60 ms of jitter began between the replicas, 40,000 transfers/s fell to 15,000 and stayed there.

**Cause.** The jitter was taken for a queue, and was learned only without a backlog, which the throttling itself created.

**Fix.** A replica halves the rate. If the delay outlasts two changes of the arrivals, it restores the rate and tolerates that delay. See [the decision](../decisions/link-rate.md).

**Tests.** `restore_the_rate_when_the_delay_does_not_fall_with_it`, which was an expected failure, and `carry_a_burst_while_jitter_starts`.
