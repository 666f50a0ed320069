# Packet loss stalled a bare quorum

**Found** by an independent model, as a lead: with two replicas down, 5 to 10% of loss on all links stopped commits for 9.4 s.

**Cause.** Every commit then needs every remaining connection. A lost vote is often the only packet in flight, so it waits for Linux's timeout of 200 ms, which doubles with each further loss.

**Fix.** Consensus connections set `TCP_RTO_MIN_US` to 50 ms (Linux 6.15) and `TCP_THIN_LINEAR_TIMEOUTS`. At 10% the gap fell from 3,078 to 178 ms; see [the decision](../decisions/link-rate.md).

**Test.** `shorten_the_retransmission_timeouts` reads the second option back. The simulator still models the longer timeouts.
