# Restrictions across a lossy view reset

## Problem

A reset from a backup dropped revocations and suspensions with the transfers. A revoked key and a suspended bank could pay again as soon as the replicas were ready,
before any operator could repeat the proposal.

## Decision

The plan collects the restrictions, and the reset's block carries them as one request, so they precede every new request and no voting rule changes.

| Option | Verdict |
|---|---|
| Execute the dropped requests again | They have expired, and they also move money |
| A field in the block header | Changes every block for a list that almost none has |
| Refuse all writes after a lossy reset until a proposal resumes them | Operators would still have to remember what was dropped, and each such reset would need a second round of 2f+1 signatures. Not built |
| Only what the disks hold | Nothing, after the loss of all disks |
| **The disks, and the approvals that `governance approve` saves** | Chosen. A proposal's 2f+1 approvers and any 2f+1 reporters share f+1, and f operators cannot forge f+1 approvals |

Saved approvals do not say whether the proposal was enacted, or when. The ledger keeps every proposal's record, so execution skips those that the kept history has decided.

## What cannot be fixed

- A bank's own retirement of a key that is on no surviving disk: the operators hold the same bytes whether or not it happened. Only the bank knows.
- A restriction that one disk reports without its outcome. In one history a bank adds a key and retires its old one, and only the block of the retirement survives. In another it only sends the retirement, which is rejected as `last_key`.
  The surviving bytes are the same. Likewise, a record on the only surviving disk has no signature, so a faulty operator can write the same bytes. Ignoring such reports would revive a stolen key, which moves money;
  imposing them can lock a bank out until `replace-keys`. We impose them, and the plan lists each with its reporters. What the kept state can refute is not imposed: a request whose key lacks the role.
- Offline verification of a dropped receipt. Its inputs, the receipt and the genesis file, do not change with the reset. `receipt confirm` asks the ledger instead.

## Outdated reports

A report was outdated if its clock time was 10 s before the newest certified block. Calendar time may lead corrected clocks by 30 s, so current reports were refused.
Now it is outdated if a reported certificate has a vote of its replica that its record lacks. An old report whose replica signed none of the newest certificates passes.
That replica cannot approve with it, and `apply` needs f+1 approvals from intact records to call a reset lossless.
