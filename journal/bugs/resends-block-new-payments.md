# A bank's resends made its gateways refuse new payments

**Found by** an independent model tester of the clients.

**Showed as.** While one gateway resent a shuffled batch, another paid 11 to 18 of 87 new payments. The others were `index_behind`.

**Cause.** Verifying or extending the id index takes queries. Those stopped when the bank's whole debt reached half of its read budget, and resends
held the debt near all of it. The same starved the start of `feed --follow`, and the look-ups that precede a payment whose id has other spellings.

**Fix.** Under rules version 3, look-ups and queries have their own debt, in eight reserved bytes of the bank's row, and stop when that reaches half of the budget.
Writes stop when the sum of both debts reaches all of it.

| Failed or rejected | Why |
|---|---|
| Clients pause throttled writes for 0.4 s of each second of the wall clock | Built and removed. It needed every client's cooperation and clock, [failed with many callers](many-resenders-defeat-pause.md) and [missed deadlines](pause-rejects-iso-before-deadline.md) |
| A longer delay after `throttled` | Only the excess callers wait, and the others keep the debt high |
| Exempting the index's queries | Their work would be unbounded |
| Renewing a verification by the reset number, with no query | It misses a restore of all replicas without a reset, and does not extend the index |
| A separate debt for queries alone | Payments with non-ASCII ids would still starve, on their look-ups |
| Refusing writes until a throttled query fits | An exhausted budget cannot tell a new id from a resend, so each query would stop new payments for 0.25 s |

**Cost.** A new record, `LookupsCharged`. Both debts refill at the speed of block time, so a bank that resends and looks up at once can read twice as fast as before, and
1.5 budgets in one block. The shared budget for old reads is unchanged. A burst of look-ups during resends can delay the bank's writes by up to half a budget.

**Measured** on seven replica processes with `recent_read_cost_us=2000`, once each, while 16 callers resent through a gateway of format version 2, which makes no pause. Before, a new gateway's first payment
was `index_behind`, and 13 were paid in 12 s. Now 86 of 86 are paid. With 48 more callers that look up, the ledger answered 504 resends and 499 look-ups a second, each bucket's limit. Before, it answered no look-up in that run.

Logged blocks are unaffected: 20,000 random blocks under each of rules versions 1 and 2, with small budgets, copies and queries, gave the same records, replies and state roots as the code of format version 2.
Over 6,000 of their requests were throttled under each.

**Tests.** `admit_half_a_budget_of_lookups_and_queries_while_resends_exhaust_the_budget`, and on replica processes `answer_queries_while_another_client_resends_at_the_read_budget`.
The latter has taken over the assertion of the expected failure `use_a_complete_index_while_all_queries_are_throttled`, whose mock replicas imitated the former rule.
