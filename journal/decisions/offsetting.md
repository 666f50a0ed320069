# Offsetting with a guarantee

## Problem

The greedy removal of rules 4 promised nothing. Two queued cents, or another bank's unfunded transfers, could keep a plain cycle from settling for good, and its check for overflow revealed balances.
The set of the highest value is NP-hard (it contains subset sum), so the question was which guarantee a bounded search can give.

## Decision

| Step | Why |
|---|---|
| Drop transfers that all of their payer's credits cannot fund, then those outside a strongly connected component | Neither can be in a set that needs offsetting. What the cycles fund settles in the ordinary way afterwards |
| Remove from overdrawn accounts greedily, but prefer smaller transfers to one of twice the deficit | It nets groups with several transfers per account. It has no guarantee |
| Search the rest for simple cycles | It is exact. Drop each transfer that its payer's largest credit cannot fund, until none is left to drop. Following the largest credits backwards then leads into a cycle that has its funds |
| Check overflow last | By then every transfer has its funds, so it reveals no more than a plain transfer does |
| Banks share the unused part of the 4,096 candidates, and a bank with more takes turns | With a fixed share, 1,800 banks had two candidates each, and a bank's third-largest transfer never had one |

## Rejected, on paper

- A bound on queued amounts, so that 4,096 cannot overflow. It would be 10^15 minor units, which a large payment in a currency such as IDR approaches, and transfers queued under rules 4 would remain.
- Recomputing the components after each removal, or searching for the cheapest subset to remove. Both are quadratic in the candidates.
- A random choice of the removed transfer, which would find any set eventually. The checker on real processes could no longer predict a block.

## What remains

A group that needs several transfers of one account can be missed if the account has further transfers on other cycles.
The payee of an unfunded transfer can learn by how much its payer is short, by offering ever larger transfers back until both settle. Any netting reveals that.
