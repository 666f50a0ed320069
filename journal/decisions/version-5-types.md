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
