# A bank's resends made its gateways refuse new payments

**Found by** an independent model tester of the clients.

**Showed as.** While one gateway resent a shuffled batch, another paid 11 to 18 of 87 new payments. The others were `index_behind`.

**Cause.** Verifying or extending the id index takes queries, which stop at half of the read budget. Resends were retried every 50 ms, and so held the debt near all of it.

**Fix.** A client whose writes were throttled pauses all writes for 0.4 s of each second of the wall clock (`client/src/throttle.rs`). The bucket holds 0.5 s, so the refill is not lost.
A throttled query is also retried late in that pause. The tester's script now pays 89 of 89, beside 43,555 resends a second. The verification is unchanged.

| Rejected | Why |
|---|---|
| A longer delay after `throttled` | Only the excess callers wait, and the others keep the debt high |
| Exempting the index's queries | Queries could then throttle writes |
| Renewing a verification by the reset number, with no query | It misses a restore of all replicas without a reset, and does not extend the index |

**Cost.** A new payment through the resending client waits up to 0.4 s.

**Open.** Resends that make no pause still starve the queries: those of an earlier release, of a caller's own loop around `submit_operations`, or of two machines whose clocks differ.
`use_a_complete_index_while_all_queries_are_throttled` is expected to fail.

**Test.** `answer_queries_while_another_client_resends_at_the_read_budget`, on replica processes.
