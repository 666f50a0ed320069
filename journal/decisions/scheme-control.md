# Scheme control

## Problem

Stopping a failing bank or funding an account took 2f+1 offline signatures, and nobody could see all positions.

## Decision

The operators delegate one role to one key, with an expiry. A delegate is a row of the bank table with an id of its own, so sessions, ids, read budgets, the SDK and the gateway work unchanged.
Further keys of bank 0 were rejected: all delegates would share its ids and its limit of 4 operations per block.

| Choice | Why |
|---|---|
| The reading role is `supervisor` | An *observer* is a replica without a vote |
| A controller's restriction lapses after 24 hours, and it cannot lift one | One key may stop a bank quickly, but only a quorum decides for good |
| `ReleaseHolds` makes holds expire | The bounded expiry of each block and its records already exist |
| The scheme's feed is the ordinary feed of a supervisor | Cursors, standbys and archives need no second implementation |

A transfer checks bank statuses only while some bank is stopped. The ISO 20022 messages camt.050, camt.025 and admi.004 are not built.

## Measurements

With 1,800 banks and 70,000 transfers/s offered for 15 s, on a shared machine, the whole `scheme positions` command took 0.1 to 0.2 s and `scheme restrict` 0.1 to 0.4 s. A supervisor's `feed --follow` was at most 0.4 s behind in samples.
In a run in which the machine could save only 31,500 transfers/s, both commands took up to 2 s: a restriction has no priority over other requests.
