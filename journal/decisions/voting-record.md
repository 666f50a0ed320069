# Voting record

## Problem

A replica must never sign two statements for one position, across any crash, and the rule must hold for
every kind of statement. The failure reports of other systems show the usual ways to lose it: a rename
without a directory sync, proposals or resends that bypass the record, an empty file read as view zero,
and a record and a block store that disagree after a power cut.

## Options

| Option | Verdict |
|---|---|
| Sign, then hand the signature to a queue that waits for the sync | The signature exists before it is safe; only discipline keeps it from another path |
| Wrap the signature in a type that the sync acknowledgement unwraps | Better, but the acknowledgement is a token that other code must be unable to make |
| **Record the unsigned statement and sign inside `persist_and_sign`, after the sync** | Chosen. There is nothing to leak. Ed25519 is deterministic, so a restart repeats the same bytes without storing signatures. Signing also moves off the ordering thread |

| What to write | Verdict |
|---|---|
| Deltas, with the whole state at the start of each segment | Needs replay logic and a special first record, and truncation must respect it |
| **The whole record in every append** | Chosen. It is about 1.5 KB at n = 7 and appends are padded to 4 KiB anyway. The newest append alone restores it |

Blocks and votes share one append, so a vote never exists without its block. Blocks that a replica did
not vote for are logged when they go to execution. That ordering matters: the checkpoint vote is a later
append, so every signer of a checkpoint can replay up to it after a full power loss.

## Lost records

The record has three states: complete, lost, and complete above a fence. A missing or damaged WAL is
replaced in one step by a WAL whose first append says "lost", so there is no moment at which it looks
new. A signature that a peer shows above the record's high-water mark has the same effect, in the
handshake or in any later heartbeat's certificate.

Two details that the starting design left open:

- A loss found late restarts the handshake with a new nonce. The earlier answers predate this process's
  own signatures, so a fence taken from them could be too low.
- The checkpoint high-water mark is lost too. A forgotten checkpoint vote can only be for a block from a
  view at or below the fence, so the signer refuses exactly those.

Peers persist the votes they have seen only when they truncate their WAL. Writing them in every append
would add about 2 KB and push the usual append into a second sector.
