# Observers

A new voter counts among the f faults until it has fetched the state, which takes minutes with a large one. A regulator also needs a copy of its own.
[`docs/epochs.md`](../../docs/epochs.md#observers) describes the result.

| Choice | Why | Rejected |
|---|---|---|
| An observer is a committee entry with an index from 100 | It is admitted by an epoch proof like a voter, and no quorum or array of voters can include it | A table in the ledger, which a replica without state cannot read |
| It fetches the blocks between stable checkpoints, executes them and compares the root | The voters' ordering thread never sees it, and its state stays loaded | A consensus link, which loads that thread. Repeated state transfers, which restart expiry and maintenance in each cycle |
| A voter keeps 96 MiB of recent blocks, only while observers exist | An observer that falls further behind runs a state transfer, so no voter waits or retains data for it | Holding the WAL for the slowest observer |
| All observers share 16 MB/s, 4,000 frames/s and a quarter of a voter's server thread | The cost has one bound, whatever they send | A budget per observer |
| A promotion needs no restart | A restart would load and verify the state again | Promotion as a rotation of keys |

The process test of the runbook procedure found two delays. An observer kept asking a dead voter, which delayed its promotion by 2 s; it now avoids a voter that owes an answer.
And a removed observer took 15 s to retire; it now does so with the proof. In one run with a small state, the promoted replica was ready 135 ms after it had entered the epoch.

## Limits

- The budget is fixed and does not react to congestion, so operators must lower it on a slow link.
- No observer has been measured with a large state. In one run at 70,000 transfers/s with 500,000 accounts on a busy machine, one stayed ready, was ready 13 s after a kill, and voted 125 ms after entering the epoch that promoted it.
- An observer that has lost its disk is fenced after its promotion, like a voter, until a view change.
- The simulator promotes observers only in a resize. A process test covers the replacement of a voter.
