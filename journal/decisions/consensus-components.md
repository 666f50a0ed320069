# Splitting the consensus engine

## Problem

`Consensus` had 52 fields, and 17 more per view, which 175 methods in 18 files could all change. The leader monitor switched fast votes on,
a view change reached into the pool and the fetches, and the table of peers held the state of four mechanisms. The epoch was a constant, and a vote required
the binary's newest rules. Dissemination, the leader monitor, the pacing of votes and epochs were all about to change.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How components reach shared state | A `Context` of borrows per component, built for each call. Its type says what the component may read or change | Moving files into directories, which hides nothing; `Rc<RefCell>`, which turns the compiler's checks into panics |
| Who owns the blocks | `BlockStore`, which agreement and block sync borrow. Blocks take bodies through the one-method trait `BodySource` | Block sync as the owner: agreement would call it for every vote. Completing blocks by events: a vote would wait for another pass |
| How agreement tells the others | Six `Event`s, which the engine applies after each call. The simulator checks that none is left | A callback trait, which needs the pool borrowed twice |
| A proposal | Five calls: the slot, the batch, the signature, the relay, the broadcast | One method, which would need the signer and the pool |
| Timers | A table of the four that wake the engine | Adding the resend and the fetches. The first is checked with each heartbeat, and a new wake-up would change the traces; each fetch has its own deadline |
| Catch-up | `Advancing`, `Stalled` and `Paused` | A fourth state for `behind_since`: a replica can be behind in each of the three |
| The monitor | Detectors return `Complaint { kind, elapsed, limit }`, and the log shows both values | Restructuring its exemptions, which the next dissemination is to remove |
| Settings | `[consensus]` is validated once. Agreement, dissemination and the block store each derive a private config | A section per component, which would break operators' files. Block sync and the monitor have no settings |
| The epoch | In `Committee`. `EpochConfig` adds the rules and the start time, and the engine no longer sees the genesis file | A table of committees by epoch: no certificate or receipt names an epoch yet, so nothing could call it |
| The reset number | Methods of `View` | A type of its own, while feeds and cursors were being rewritten around that number |
| Wire versions | The hello starts with the lowest version and may end with the highest | Dialling again after a refusal, which costs a second TLS handshake. Two leading versions, which would change every client's hello |

One order matters. A proposal can carry the proof of its view, and the engine applies that view's entry to all components before the block is stored.
Otherwise the cancellation of the old view's fetches would see the new block.

## Showing that nothing changed

The trace hash covers every packet and its time. Each was equal before and after the split, in the first run that compiled.

| `simulate --seed 300` with | Trace hash |
|---|---|
| `--count 20`, also before and after the quorum methods and `EpochConfig` | `0045b36dd76a98ec` |
| `--count 500` | `2031fbcb72041450` |
| `--count 100 --profile view-reset` | `36971530e2a47777` |
| `--count 60 --profile default-limits`; two seeds fail in both | `72925b9fc550afea` |

Eight load cases with a slow, censoring or silent leader or noisy hosts and links, at 10,000 transfers a second, printed identical reports.

One difference is intended, and shows in none of these. Late announcements have two limits, which are now two kinds of complaint. A change from one to the other
sends a heartbeat at once, as any change of the complaint does.
