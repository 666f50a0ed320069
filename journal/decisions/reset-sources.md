# What a lossy reset starts from, and what it ends

## Problem

A reset ignored certified states that no present voter held, or that were of an earlier epoch. It also revived authorizations whose withdrawal it dropped.
Tests of release 0.4 showed each on real processes. Only the chosen options were built; the others were ruled out on paper.

## The state of an observer or a retired replica

| Option | Verdict |
|---|---|
| Voters fetch from it | Observers dial the voters, and retired keys are refused. It needs a new direction of trust on the network |
| The state inside the report | A report is read into memory by every operator |
| Tell the operators to restore a backup of it | One forgotten step loses transfers, and the plan would not show it |
| **A backup beside the report, which `approve` restores** | Chosen. The plan sees the certificate, and `apply` fails unless an approver holds the state |

## A state of an earlier epoch

| Option | Verdict |
|---|---|
| Return to that epoch | Its keys are erased, and banks never return to an earlier epoch |
| Execute and certify a new state offline | A second executor, history writer and signing step |
| **Put it in the place of the epoch's start** | Chosen. Ordering already starts an epoch on a state that it does not name. `approve` writes `reset-base`, the reset's block names the root so that all approvers have the same, and its execution sets the operators' keys |

No peer supplies that state, because retired keys may have signed it. So every approver must hold it, and the operators vouch for their backup.

A damaged one is assembled offline, from the copies beside the reports, and then counts as a restored backup. Letting the replicas exchange its files, as they do within an epoch, would need peers to serve a state that retired keys may have signed.

## Authorizations

A bank's cancellation may be on no disk, so carrying the known ones is not enough: all queued transfers, offers and consents expire.

For dropped proposals, binding approvals to the reset number would change what every operator signs. Refusing all earlier proposals would also refuse a repeated revocation, and a funding whose id makes its repetition safe.
So only those that may grant a permission are refused. The limit is the (f+1)-th latest time of the reports: f+1 voters had stopped by then, and f clocks cannot move it.
An author can date a proposal ahead by the lifetime of a request, so `governance approve` waits for that time. Adding the lifetime to the limit instead would refuse the first proposals after a quick reset.
This rests on the clocks of the honest approvers leading those of the reports by less than the time from an approval to the reports.

## Not changed

- A restriction from one report, and one that is on no disk: see [what cannot be fixed](reset-restrictions.md#what-cannot-be-fixed).
- A reset number after the loss of every `last-reset`. Only a clock could supply a new one, and a cursor has room for 89 labels, so one in 89 would still collide.
- A replica that has approved a higher number cannot join a lower one with its record. Its signed timeout could complete the higher reset, which would drop what it has voted for since. It can join as a lost record.
- Reports of release 0.4. Reading them would not help: that operator must also read ours and derive the same block, which means planning without observers, earlier epochs and the end of authorizations. It can run this release's commands on its data directory instead.
