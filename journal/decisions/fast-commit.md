# Fast commit

## Problem

Five message delays take 50 ms at 20 ms round trips, and a transfer's p50 was 56. Only a shorter protocol could gain more.

## Options

| Option | Why not, or why |
|---|---|
| Banks accept five notices of tentative execution | Not built. It is fast with two replicas down, but needs undo in every table and index, and half as many replies again. The time to f+1 replies stays the same |
| Six prepares of a flagged block commit it | Not built. The flag changes `BlockRef`, which receipts and checkpoints store. The leader must sync before it proposes, so a block that falls back takes three syncs |
| A separate fast vote (kept) | The slow path is unchanged and always runs. It costs a signature, a message and often a sync per block and replica |

Reports are a statement of their own too, so stored timeouts and timeout certificates keep their meaning. `docs/consensus.md` has the rules.

## Gain

The restart schedule within 30 s, `month-end` at 70,000/s, 1,800 banks, one 32-core machine without AVX-512 and with a steal under 0.1. Three alternating pairs, in ms:

| | p50 | p99 | p99.9 | Commit gap | CPU seconds |
|---|---|---|---|---|---|
| Five delays | 56.9, 56.4, 56.0 | 69.4, 66.2, 65.5 | 111, 111, 107 | 53, 53, 53 | 788, 755, 737 |
| Fast commit | 47.7, 47.1, 47.4 | 60.3, 60.1, 59.6 | 104, 103, 104 | 60, 59, 63 | 792, 781, 775 |

The p99 gains less than the p50, probably because with one replica down the slowest of the other six decides. The gap grows, probably because a view's last
commit comes sooner while the next view's first block has no fast votes.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| Random seeds | After a clock step, a reported block failed every voter's clock check for ever, and with one record lost no other reports existed | Only blocks with steady times get fast votes, and they are checked without a clock |
| Review | Five of the six votes were verified, so seven replicas never committed fast. The only latency test had four | The quorum size belongs to the statement |
| Review | The new leader skipped that check for a block that it had accepted before, so a liar could fail every honest view | It checks as its followers will |
| Review | A laggard could not rejoin, because I had not allowed fast certificates as anchors | They are anchors; the model agrees |
| Review | A view reset could claim to be lossless on the word of f+1 followers, two of them liars | f+2 without a fork |

## Model

A model reviewer adapted an abstract model to these rules. It found no violation in exhaustive searches with four replicas: 3 views of 2 heights (1.4 million states), and one view change with 3 heights
and fast anchors (2.5 million), with unsynced proposals, with forged blocks, and two view changes of 1 height with a lost record. Two larger searches timed out. Neither did 160,067 random executions with
seven replicas, of which 14,877 had fast anchors and none of those a lost record. Four weakened variants failed. Times, the leader's choice of reports and the view reset were not modelled.
