# When a key has never signed

## Problem

An intact, empty voting record lets a key vote at once. `replica join` wrote one for any key that was new in the present epoch, `replica init` for any founder, and a rotation or a promotion
carried the old record over. So a repeated command after a lost disk [forked the ledger](../bugs/repeated-join-forks-ledger.md), while an observer that had never signed [stayed lost](../bugs/promoted-observers-stop-commits.md).
[`docs/consensus.md`](../../docs/consensus.md#the-first-use-of-a-key) describes the result.

## Options

| Option | Verdict |
|---|---|
| Every new key starts lost | Safe and simple, and used before rules 5. It needs q intact peers and a view change, so four voters can never become seven |
| A marker that `keys` writes and `join` consumes | A copy of the key directory brings it back. Used only for founders, who have no witnesses |
| The same, bound to its inode | Catches `cp` but no snapshot, and loses the record of a key that was generated on another machine |
| A first use in the ledger | Nothing commits between the resize to seven and the new voters' first votes |
| An observer confirms that it knows the newest epoch | Covers only promotions, and 2f+1 confirmations share just f voters with the handshake of the next epoch |
| The start-up handshake registers the key | New voters would vouch for each other, and the two sets of peers in the fork share only those |
| **The staying voters store the first nonce in their voting records** | Chosen. A witness's memory is durable and lost together with its votes, so there is no second file to keep consistent |

## Details that decided the design

- **Every new voter claims, also one with an intact disk.** A rotated key that continued its old record would leave its claim unused for a later `join`.
- **A lost record waits for the answers too.** Otherwise a key could vote above a fence without a claim, lose its disk, and get the grant. The q peers of that handshake include a witness quorum, so the wait costs no availability.
- **The nonce is synced before it is sent, and erased with the grant.** With a nonce in memory, a power loss during the promotion of three observers would need a view reset. One in its own file would outlive a damaged WAL and be granted twice.
- **All but f witnesses, not 2f+1 of the previous voters.** The first draft counted the retired voter. With f others down it would then be needed after it has been switched off, although the next epoch has its quorum.
  The price is that two quorums share f witnesses after a replacement, not f+1: f Byzantine voters and a repeated set-up, which are f+1 faults, can get a second grant.
- **`join` claims at once,** on status connections, because the witnesses have just enacted the change and may be down at the first start.
- **A claim is valid only in the key's first epoch.** A voter that first starts later is lost, and the network has shown that it commits without it.
  That is a cost for a rotated or promoted key, which used to stay intact; the simulator's seed 1097 stalled on it beside two lost disks. Its operators first waited for every claim, which an independent check found wider than what `approve` does.
  They now start the change and count that key among the f faults, and wait only if that exceeds f, where `approve` finds no quorum of ready voters.
  Letting such a key carry its old record past that epoch was rejected: it could then sign while a witness quorum that has not seen the next proof still grants a repeated `join`.
- **A pending claim has its own alarm.** It first raised `voting_record_lost`, which the chaos test rightly reported as a loss without damage.
- **The nonce outlives the fence.** The first version erased it when a lost record's handshake completed. In seed 1211 a faulty witness's refusal let that handshake overtake an honest witness's grant, and commits stopped with one fault.
- **A grant is stored as `Witnessed`.** It was `Complete`, which release 0.4's `join` [writes without a claim](../bugs/old-join-skips-first-use.md).
- **Only epochs with rules 5 have witnesses,** because a replica of release 0.4 would vote without a claim. So no key of an earlier epoch can get a grant.

A whole disk that is rolled back to before the grant still gets it again. That is a rollback like any other, and counts among the f faults unless a peer shows a vote.

## Founders

The assumption is that no founder puts back a `consensus.uses` from before `replica init`. `init` also asks the other founders, and writes a lost record if one has committed.
The first version consumed the marker only in `init`, [which a founder can skip](../bugs/joined-founder-keeps-unused-marker.md).
A faulty founder can so keep a new network from starting, which it shows before any money is in it.

## Checked

The simulator's `epochs` and `membership` profiles repeat the set-up of half of the new voters, before or after their first vote, with a claim that reaches some of the witnesses.
With at most f faults, the handshake usually exposes a wrong grant as well, so 120 seeds of `epochs` pass under the mutation `grant-every-claim`. Two directed tests, which hide the votes from the answering peers, fail under it.

Seeds 0 to 1,499 of `epochs` and 0 to 599 of `membership` pass.

The first versions of the directed tests passed under a mutation of the witness: too few witnesses were reachable, and a running witness repeats its cached answer. The process test restarts the witnesses, and fails under that one.

## What no rule can fix

- **A quorum of an ended epoch that has lost all proofs and reaches nobody can reset it.** Its files and messages equal those of a network that never changed and lost its disks, where the reset must succeed.
  A mark of the retirement would be one more file that a restored copy of the keys lacks. Only a published fingerprint or erased keys tell the two apart.
- **A faulty holder of approvals can submit after a voter has failed.** An approval now counts only in its epoch. Within it, the same failure just after an honest submission has the same effect, and no check precedes that.
  Commits resume when the voter returns or the new one starts, and nothing is lost.
