# Checking every operation on real processes

## Problem

The `model` crate knew payments, roles, delegates and the queue, but only the simulator and the executor's tests sent them. The simulator sees each block. A bank sees no block,
no time of a read, and no sequence of a refusal, while expiry and the queue act at the start and end of blocks.

## Options

| Option | Verdict |
|---|---|
| Teach the history checker the new operations | Rejected: a second model |
| Read the block boundaries from a replica's files | Rejected: the check would trust what it checks |
| **Replay on the `model` crate, with the block times of a supervisor's feed** | Chosen. That feed also has the transfer load, so the positions of all banks are exact |

- A block without a visible record settles nothing, but a read may have run in it. The replay therefore also stops at each of the model's deadlines, and a read must match one state between its two writes.
- A refusal lies between the reads that precede and follow it in real time. Checking it against the final state, as before, fails for a funder's daily total.
- A pass of offsetting that settles nothing is invisible, so the feed says when one happened. The model decides what it settles, that it is not early, and that no cycle waits for over a second.
- The keys that sign never end, because a replica refuses the connection of an ended one. The keys that the traffic adds and revokes sign nothing.
- Random transfers rarely form a cycle of banks, so one thread queues such cycles between accounts that never have funds.

The new threads run beside the old ones, whose requests alone advance the faults. The test also waits until 20 kinds of event have occurred.

## Result

The replay found no wrong answer. Fourteen defects were put into the product, one at a time, and each ran for 45 s under `chaos --settlement` with one lying replica.
Thirteen failed the check: the ten in `mutations/` that were added for this test, `ignore-restriction`, `forget-daily-total` and `overdraw-by-offsetting`. `add-stronger-key` passed, because no signing key has both `administer` and a limit; the executor's test finds it.

With 20 runnable threads per core, the admission of the members, at first 45 requests in a row, exceeded its timeout. It now takes seven. The look-up of a refused write needed three round trips within the client's 700 ms, and now needs one.
One run at that load reported waits of up to 8.4 s for the members, while no transfer of the load took over 3.9 s: answers took longer than 700 ms, so each attempt was abandoned. After two attempts a call now uses the default timeout.
