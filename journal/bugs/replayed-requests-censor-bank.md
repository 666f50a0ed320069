# Copies of a request used up its bank's read budget

**Found by** an independent model tester with lying replicas. A leader started each block with copies of one committed request. All of that bank's
new transfers were `throttled`, and no follower complained, because the requests committed.

**Cause.** A signed request executes any number of times until it expires, and each execution was charged to its bank. Copies of queries and of
`AddKey` did the same, four copies filled an operator key's share of a block, and a copy of an old `Subscribe` replaced the current one.

**Fix.** A request that is charged beyond a quarter of the budget gets a record, and its copies stop at that quarter. Look-ups stop only at
half and writes at all of it. The requests that fill an operator key's share are recorded too, and their copies get another share. The feed ignores a copy of a replaced
subscription.

| Not built | Why |
|---|---|
| Remember every executed request | That must survive a state transfer, so it needs a record per request |
| Never throttle an unused id | Only a read shows that a candidate is false, so the reads would be unbounded again |
| Charge copies nothing | A bank could then repeat its own expensive request for free |

**What remains.** A request that was first executed below the quarter can be charged once more. A liar can therefore cost a bank what one resend of its unexpired
requests costs.

**Cost.** A record of about 22 bytes per request of a bank that is beyond the quarter, and at most about 35 MB of memory.

**Tests.** `crates/ledger/tests/ledger/replays.rs`.
