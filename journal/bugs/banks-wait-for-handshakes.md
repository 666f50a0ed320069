# Banks wait for handshakes after a power loss on a saturated host

**Found by** the [independent check](../decisions/independent-check.md#with-fast-commit).

**How it shows.** All seven replicas lose power for 5 s. With the replicas and 1,800 banks on four shared cores, single banks waited 7.0, 5.8 and 7.5 s in three runs on ddaff09. The replicas were ready within 1 s in the two runs where that was read.
The command was `chaos --accounts 20000 --rate 3000 --rtt-ms 20 --retention 1GB`, with `power_loss,all,drop` at 8 s and `start,all` at 13 s.

**Cause.** The banks need 12,600 handshakes, and the kernel counted about 1,600 accepted connections a second. Each bank dials all replicas at once, so the last ones get their first connections only near the end.

**Wrong guess.** That dialers give up after 1 s in the listener's queue, and handshakes are repeated. The kernel accepted 13,400 connections in those 9 s, and status queries open about 120 a second.

**Not fixed.** It needs cheaper handshakes, or banks that dial f+1 replicas before the others. Neither was tried.

**Test.** `answer_1800_banks_within_5_s_after_a_power_loss_on_a_saturated_host` is expected to fail. It runs the real sessions and replicas, but the simulator models the dialing, with the measured time per handshake.
A fix in the transport must therefore be repeated in that model, and be checked with the command above.

## The fix

A session ranks its connections, starting at a random replica, and states the rank in its TLS server name. Dialers and listeners serve the lowest rank first, and a handshake whose key exchange is paid for before any new one.
f+1 connections of 1,800 banks take 3.1 s at the measured rate, and all seven 7.2 s. The test now passes, with that order in the simulator's model. One run of the command above, on four cores that a load average of 160 shared, still had a bank that waited 5.05 s. A quiet host was not tried.

Dialing only f+1 replicas at first was rejected: it needs failure handling in the SDK, and delays the others when nothing is saturated.

**The limit.** A bank needs f+1 replies, so 1,800 need 5,400 handshakes, and the ranks already put those first. Below about 1,100 a second no order meets 5 s. Resuming TLS sessions would need ticket keys that
survive a power loss, and was not built. `answer_1800_banks_within_5_s_after_a_power_loss_at_950_handshakes_per_second` is an expected failure.
