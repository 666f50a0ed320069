# Refusing a change that would stop commits

## Problem

Growing from seven to ten with one voter dead was accepted, and left six running voters for a quorum of seven. And only the submitter checked that the voters had the rules of an activation.
The second was listed as needing 2f+1 operators who bypass the check. It needed one: approvals were signed offline, before the upgrades, and any holder of them could send the write unchecked.

Both ask whether the next epoch's voters can vote, which execution cannot know.

## Options

| Option | Result |
|---|---|
| Check at submission only | Stops mistakes, but not one faulty submitter |
| Replicas sign statements of readiness, which the ledger counts | Not built. It adds a statement kind, a result and a larger record, a recorded rejection uses up the proposal, and a statement goes stale just as an approval does |
| A replica votes for no block with an activation that it lacks | Not built. A block's validity would depend on the program, and consensus would have to decode operations |
| Every approver runs the submitter's check | Chosen. f+1 of the approvals are then from honest operators who saw the voters, and no format changes |

`check_next_voters` asks each next voter at its next address, under its next TLS key, so a replica that has yet to move or to get its new keys does not count.
It polls while enough are running but not yet ready, as they are for a moment after the previous change, and refuses at once otherwise.

The cost is that approving a change needs the network. `--offline` is for a key that has none.
A faulty holder of the approvals can still choose the moment: commits then stop until the voters that have failed or were rolled back since are restored. A short `--valid-for` bounds that.

Requiring every next voter, as the research proposed, would have forced each replacement and rotation through an observer, so the bound is 2f+1.

## A flaky test

An earlier attempt at this check was blamed for a failure of `replace_replicas_and_rotate_keys_under_load_while_one_replica_sleeps` in 1 of 7 runs, whose log is lost.
With the present check it failed in 1 of 24 runs on an overloaded machine, for an unrelated defect: `bank-1/epochs.json` was missing after `receipt get`.
The SDK published a fetched committee to its network thread and then saved it, so a command could get its answer and exit first, and trust the retired keys again in its next run.
It now saves first. A FIFO in the place of the file makes the test of that order deterministic.

## Faults on real processes

One run each, with the test profile, 20 banks and 500 to 2,000 transfers/s on a machine with a load average of about 300. No call was unanswered and no answer wrong.

| Schedule | Result |
|---|---|
| `replace-all-liar`, `replace-all-power-loss` | Passed |
| An activation with an equivocating leader; with a power loss of all at the storing of the proof | Passed |
| An activation with `bad_state` and torn writes | The honest replicas recovered. The liar did not, because its peers ignore it for its forged certificates |
| A rotation and a replacement during another replica's state transfer | Passed |
| A replacement while the image syncs of three replicas hang, then a power loss; of all seven | Passed, but commits paused until the syncs ended, since one thread writes images and stores the seal. A paced image write does not delay it: the older image suffices |
| A view reset after the seal is stored and before its proof is | The plan asks to run the replicas first. `keep_a_sealed_change_through_a_lossy_reset` follows that with one surviving disk |

On a quiet machine at c8a61019 and 70,000 transfers/s, the longest commit gap was 179 ms in `replace-all` and 134 ms in `upgrade-all`, one run each.
