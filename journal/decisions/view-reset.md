# View reset

## Problem

A replica that lost its voting record takes a fence from q peers that kept theirs. With more than f lost
there are no such q, and the cluster stayed stopped until a disk came back. A way forward has to keep every
saved transfer that survives anywhere, let no forgotten signature conflict with a new one, leave banks'
configurations and receipts valid, and be out of reach of any f operators.

## Options

| Option | Verdict |
|---|---|
| A new genesis from the last state | Changes the cluster id, so every bank reconfigures, every signed request and old receipt needs the old file, and the history root starts again |
| Raise the `epoch` in the signed message | Every verifier (SDK, receipts, audit, state transfer, stored certificates) would need the epoch of each certificate and a chain of epoch proofs, and the two epochs must coexist until the first new checkpoint |
| Operators approve only a fence, and the ordinary view change does the rest | Unsafe. With three lost of seven, q timeouts can be the three plus two survivors that missed the last commit. Survivors that hold it are outvoted |
| A timeout certificate signed by the operator keys | A second kind of view proof on the wire. It adds no protection: 2f+1 consensus keys, held by the same operators, can already sign any certificate |
| **One ordinary view, run offline, far above all others** | Chosen. No new message, and a replica that took no part accepts the result as a view change |

Only the last was built; the others were ruled out on paper.

## Design

Reset r is view r × 10⁹. At one view change a second, view changes reach that in 31 years, so nobody has to
know the highest view that a lost disk had seen.

1. Each stopped replica reports its certificates and its logged blocks, signed with its TLS key. The report has a nonce
   that is also written to the voting record, and that running the replica erases.
2. Every approver derives the plan itself, so there is no proposer to trust. It logs the plan's blocks and signs a
   prepare for an empty block on top, and a timeout with that block as its high slot.
3. q approvals are a prepare certificate and a timeout certificate. Applying them sets the fence just below the reset.

The empty block exists because the last kept block may have no surviving certificate, and signing a prepare
for that block itself could conflict with a forgotten vote in its view.

**No saved transfer is dropped** if f+1 truthful reports are intact. A commit had q commit voters, so one reporter holds
a certificate at least as high, and each block had q voters, so one reporter holds it or a state that covers it. The highest certificate
extends every commit, as in a view change. With fewer, a block can have committed and survive only as a logged
proposal, so the plan also keeps the highest valid blocks beyond the last certificate. Keeping a block that never
committed is harmless: its banks hold an unknown outcome. Those blocks get a voter's checks, request signatures
included, so a lying reporter can add no more than a faulty leader could.

**No conflict with a forgotten signature.** Votes and timeouts have new views. Checkpoints are the exception: their position
was the number alone, and a reset that drops blocks reuses numbers. The position is now `(r, number)`, where r comes from the
view of the checkpoint's block.

**The old views cannot continue**, because q replicas have left them for good.

## Cases that changed the design

- *The same approval after a second loss.* A replica with an empty disk reports the same content every time. Replaying the
  old reports and approvals would have given it a clean record in a view in which it had already voted. Hence the nonce.
- *Certificates of dropped blocks.* They stay valid and are higher than the new chain, so one heartbeat from a faulty
  replica would have sent everyone to fetch a state that nobody has. Certificates from before the current reset are ignored.
- *A report from an earlier incident* claims an intact record without the recent votes. A report older than the
  newest certified block was refused, until [votes replaced that time](reset-restrictions.md#outdated-reports). That was not enough: see the [second review](protocol-review.md#second-review). Applying
  a reset as lossless now takes the approvals of f+1 replicas with an intact record.

Left as a limit at first, and [narrowed later](../bugs/lossy-reset-recertifies-dropped-checkpoint.md): the state transfer of a starting replica accepts the dropped
checkpoint from a peer that holds that whole state. The replica then stalls, and answers nothing: it executes no block
whose parent is not its state's last one.

## Tests

`crates/testkit/tests/ordering/view_reset.rs` loses three to six disks at each phase of a commit, while the harness
asserts that no executed block is replaced and that no key signs twice. `crates/cli/tests/processes/view_reset.rs`
runs the commands on real processes: four disks lost under load, and all seven with one backup. Without
the filter on old certificates, `ignore_certificates_of_dropped_blocks` fails. The seeded simulator does not run resets.

One manual run at 70,000 transfers/s (200 banks, a busy 32-core machine) killed all seven and deleted four data
directories. A surviving report was 2.2 MB, each step took about 0.2 s, all seven were ready 1.1 s after their start, and
`bench`, which ran throughout, had no unanswered transfer and verified all 200,000 balances.
