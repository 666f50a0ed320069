# The shared types of version 5

## Problem

New networks must start with rules 5, but release 0.4 gave epoch 0 the rules 4 in every network, and a genesis file's hash is the network's identity.

## Decision

A genesis file of format 3 names its rules. Earlier files have no such field, keep their fingerprints and start with rules 4. `--rules-version 4` still writes format 2, for a new network with programs of 0.4, and for tests.

| Rejected | Why |
|---|---|
| An activation in the first block of a new network | It needs the operators' approvals, and every new network would be in epoch 1 |
| Deriving the rules from the format's number | Each later version of the rules would need a format |

A genesis file that 0.4 cannot read also proves that no gateway of 0.4 exists, which [one fix](../bugs/old-gateway-rejects-paid-branch-payment.md) relies on.

## Checks

`format-4-network` was recorded with the binary of 6ef87c41. Its ids never leave the id index, because the tests would otherwise change their answers seven days later.
`.ci/upgrade-checks` builds that commit and upgrades a live network of it. Its first run, with a debug build on a loaded machine, had 30,750 transfers and 77 returned payments, each sent through an old and a new gateway at once, with answers at most 0.06 s apart.

## What the fixes cost the main job

1,800 banks, 2 million accounts and 70,000 transfers/s through `restarts-32-s.csv` at 20 ms, alternately on one idle 32-core machine, with the command in [the measurements of format 4](measurements-of-format-4.md).

| | p99, ms | p99.9, ms | Longest commit gap, ms |
|---|---|---|---|
| 6ef87c41 | 58.9, 55.2, 54.3 | 90.4, 87.9, 85.2 | 61, 60, 57 |
| c82838b7 | 54.4, 55.6, 54.2 | 87.4, 89.9, 88.1 | 60, 62, 60 |

The medians are within the release's range. So are those of `benchmarks/gateway` at 20,000 single transfers/s and 20 ms: a p99 of 49.6, 49.0 and 49.1 ms at 78058e35, against 49.5, 49.1 and 49.3.
Files, the inbox, payments, the queue and higher rates were not timed.
