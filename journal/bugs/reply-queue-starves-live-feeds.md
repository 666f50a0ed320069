# Live feeds fell 40 s behind the calls on a full uplink

**Found by** an independent model, on real processes. A regression of 6a3e11e8 and 2c964549.

**Cause.** Live pages waited in the queue of large replies while votes and results passed, so nothing slowed the writes that produce them.

**Fix.** Live pages bypass the queue, as in 0.4. That alone changed views: the sockets' backlog outlasts a halving of the grants, so the jitter probe tolerated 150 ms of it.
No delay is now probed while the banks acknowledge over 250 kB/s of large replies. The cost is that jitter then throttles the grants, as in 0.4.

4 replicas at 20 Mbit/s and 40 banks with feeds, on a loaded machine. The first row is the tester's two runs, and the others are one each:

| Version | Offered per second | p99 of calls, s | p99 of feeds, s | Commit gap, ms | Last view |
|---|---|---|---|---|---|
| In the queue | 25,000 | 1.6, 1.9 | 43, 50 | | |
| 33876ca4 | 25,000 | 15.8 | 15.9 | 169 | 1 |
| Bypass alone | 25,000 | 16.7 | 17.0 | 1,250 | 11 |
| Bypass alone | 45,000 | 30.8 | 32.3 | 1,123 | 17 |
| Both | 25,000 | 15.3 | 15.4 | 240 | 1 |
| Both | 45,000 | 33.0 | 33.0 | 199 | 1 |

Withholding grants while pages wait was not built: one bank's statements would then slow every bank's writes.

**Test.** `take_no_delay_for_jitter_while_large_replies_are_sent`. The simulator has no feeds, so only the runs above show the bypass.
