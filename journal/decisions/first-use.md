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
  That is a cost for a rotated or promoted key, which used to stay intact; the simulator's seed 1097 stalled on it beside two lost disks. So [the next change is refused](#a-change-before-the-first-vote) until the key has voted.
  Letting such a key carry its old record past that epoch was rejected: it could then sign while a witness quorum that has not seen the next proof still grants a repeated `join`.
- **A pending claim has its own alarm.** It first raised `voting_record_lost`, which the chaos test rightly reported as a loss without damage.
- **The nonce outlives the fence.** The first version erased it when a lost record's handshake completed. In seed 1211 a faulty witness's refusal let that handshake overtake an honest witness's grant, and commits stopped with one fault.
- **A grant is stored as `Witnessed`.** It was `Complete`, which release 0.4's `join` [writes without a claim](../bugs/old-join-skips-first-use.md).
- **Only epochs with rules 5 have witnesses,** because a replica of release 0.4 would vote without a claim. So no key of an earlier epoch can get a grant.

A whole disk that is rolled back to before the grant still gets it again. That is a rollback like any other, and counts among the f faults unless a peer shows a vote.

## A change before the first vote

| Option | Verdict |
|---|---|
| The key carries its predecessor's record into the next epoch, as in release 0.4 | Unsafe. The key may have joined elsewhere and voted; moving it onto the predecessor's disk afterwards gives it an intact record |
| The witnesses keep their nonces for one more epoch, and the key claims late | Not live. The second change can remove a witness, so with f others down no witness quorum is left. A third change overtakes it again |
| Every voter claims in every epoch | The same, and a sync and a round trip for all at each change |
| The ledger rejects the change | It cannot tell a dead key from a slow one, so one faulty new voter could block every change, with no override |
| `approve` requires the new voter to be ready | Refuses every change while a voter that joined months ago is down. And a voter can be ready before its grant is synced |
| `approve` asks the witnesses for the claim | A claim is not a grant: the key may have crashed before the answers arrived |
| **`approve` and `submit` require a vote of each new voter that stays, by its own word or that of f+1 voters** | Chosen. A vote leaves only after its record is durable, and the fact cannot go stale, so a faulty holder of the approvals gains nothing by waiting |

**No rule can survive it instead.** Take four voters: A, B, the rotated key K that has not claimed in epoch 1, and N, which joins in epoch 2. B is down, and K runs on its predecessor's disk. To commit, K and N must become intact on the word of A.
A, K and N hold the same bytes if K had joined elsewhere, had committed in epoch 2 with N and B while A was cut off, and both have then lost their disks and repeated their set-up. Two lost records of four must stop commits, not fork.

So the simulator cannot start every change at once beside f faults, as it did for release 0.4, which forked in that case. Its operators now run the product's check on the voters' statuses, where they had a rule of their own that read alarms.
A key that has voted and is down no longer counts as a fault or delays a change. If the check refuses, they pass `--max-stopped` when the key fits among the f faults, and otherwise try again.

Seeds 0 to 199 and 1,090 to 1,219 of `epochs` and 0 to 79 of `membership` pass. In the second range the check refused 84 attempts, and 11 keys were overtaken with the override.
On real processes `replace-all-power-loss`, `replace-all-liar` and `rotate-all` pass, one run each at 500 transfers/s.

The cost: after all voters have restarted while a new one stays down, they may no longer hold its vote, and the change needs `--max-stopped`. `approve --offline` skips this check like the others.

## Founders

The assumption is that no founder puts back a `consensus.uses` from before `replica init`. `init` also asks the other founders, and writes a lost record if one has committed.
The first version consumed the marker only in `init`, [which a founder can skip](../bugs/joined-founder-keeps-unused-marker.md).
A faulty founder can so keep a new network from starting, which it shows before any money is in it.

## Checked

The simulator's `epochs` and `membership` profiles repeat the set-up of half of the new voters, before or after their first vote, with a claim that reaches some of the witnesses.
With at most f faults, the handshake usually exposes a wrong grant as well, so 120 seeds of `epochs` pass under the mutation `grant-every-claim`. Two directed tests, which hide the votes from the answering peers, fail under it.

Seeds 0 to 1,499 of `epochs` and 0 to 599 of `membership` pass.

The first versions of the directed tests passed under a mutation of the witness: too few witnesses were reachable, and a running witness repeats its cached answer. The process test restarts the witnesses, and fails under that one.

## Records of release 0.4

Its `replica init` and `join` write an empty, intact record each time. This release counts such a record as lost when it leaves the key's first epoch, and an activation of rules 5 ends that epoch. So only a founder that has never signed loses its record without cause.
By reading, 2f+1 such replicas without the proofs that reach no other can still sign in the ended epoch, after which their records are no longer empty.
Within that epoch the bytes are those of a voter that starts late. Distrusting them would keep a network of release 0.4 from being founded, or from growing from four voters to seven, with this program.
Distrusting them only if a peer shows a commit was not built: the peers that answer in the fork have seen none of the epoch.

## What no rule can fix

- **A founder's repeated `replica init` before its first start.** Only the start could tell it from one after a vote, by consuming the marker then. But the packaged replica cannot write beside its key, `replica run` of release 0.4 leaves the marker,
  and a copy of the keys is usually taken between `init` and the start. The other founders cannot attest it either: those that answer may have been cut off while it voted.
- **A first use under rules 4.** Any staying voter may run release 0.4, which stores no claim, and a new voter of that release votes without one. So a first `join` and a repeated one get the same answers.
- **A quorum of an ended epoch that has lost all proofs and reaches nobody can reset it.** Its files and messages equal those of a network that never changed and lost its disks, where the reset must succeed.
  A mark of the retirement would be one more file that a restored copy of the keys lacks. Only a published fingerprint or erased keys tell the two apart.
- **A faulty holder of approvals can submit after a voter has failed.** An approval now counts only in its epoch. Within it, the same failure just after an honest submission has the same effect, and no check precedes that.
  Commits resume when the voter returns or the new one starts, and nothing is lost.
