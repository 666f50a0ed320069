# Ordering protocol

## Problem

The headline number is p99 latency at 70,000 transfers/s with 20 ms round trips while replicas restart.
The floor is five one-way delays. The peers that rotate leaders pay a timeout on every round while one
replica is down (HotStuff: p50 910 ms with a 1 s timeout), so the starting design has a stable leader,
broadcast votes and pipelined blocks. I kept its voting rules unchanged. This entry records the
mechanisms around them, where the design left room or where I departed from it.

## Decisions

**Inputs only record; one `advance_protocol` does the work.** Votes, requests and timers that arrive together
give one WAL append and one certificate verification for the highest commit quorum.

**Votes are verified at the quorum, not on arrival.** The TLS link already names the sender. A
certificate is one batch of five signatures; the sixth and seventh votes are never verified, nor is the
proposal's own signature until it is part of a certificate. A peer whose signature fails is ignored for
a second, which bounds the work it can waste.

**Votes are stored per sender, not per slot.** Each sender has a sorted queue of its 256 highest
positions. A flood of future views evicts only the flooder's own votes, so no separate rule is needed
for "too far ahead", and early votes for the next view survive until the replica enters it.

**No reply cache.** The design had one for requests that arrive after their block. A request now names
its SDK session, so execution replies whether or not the request ever reached this replica. What remains
is a set of recent digests that keeps a late copy out of the pool.

**One fetch mechanism.** I first sketched three: missing ancestors, missing bodies, and ranges of
committed blocks with certificates. Ranges are awkward because a block may be committed only by a
descendant's certificate, so a range has no size bound. Headers downward from a trusted digest plus
bodies per block cover all three cases and need only the newest certificate.

**Ordering follows the chain while the state is still loading.** A state transfer then only has to end
somewhere inside the replica's own in-memory tail, rather than race the peers' tails.

**The leader is judged on forwarded requests only.** Options considered for slow-leader detection:

| Measure | Why not |
|---|---|
| Time from a request's arrival to its proposal | One bank that sends to the leader late causes a view change |
| The same, as a majority over banks | On an idle ledger one bank is the majority |
| Gaps between blocks | A leader can delay every block equally |
| Time from forwarding to proposal (chosen) | A bank cannot influence it. The cost: a leader up to about 160 ms + 2 RTT slow goes unnoticed |

**Three run-ahead limits.** With one limit, a leader could fill it with large requests of few operations
before any checkpoint was due, and ordering would stop for good. The leader stops ordering requests at
R, followers refuse requests at 1.5 R and empty blocks at 2 R, and checkpoints also follow a byte count.

**The clock rule covers uncertified ancestors.** The design exempts a block whose parent is ahead of the
clock if it takes the minimum step. Applied only to the fresh proposal, that lets a leader send a
far-future block, which gets no vote, and then its child, which does. The upper bound is therefore
checked on every uncertified ancestor.

## Results on a virtual clock

`crates/testkit/tests/ordering`, 20 ms round trips, no disk or CPU time, submit to commit (the reply
adds 10 ms). The figures are the limits that the tests assert.

| Case | Worst latency |
|---|---|
| No fault | 42 ms |
| Leader and next leader crash together | 100 ms |
| Planned stop of the leader | 90 ms |
| Two leaders in a row withhold proposals | 1.3 s |
| Censoring leader | 1.5 s |
| Bank sends to followers only | 170 ms, no view change |

## Mistakes

- Votes restored from the WAL made the peers' resent copies look like duplicates, and duplicates skipped
  the quorum check. With two replicas down, a restarted third would have needed a view change to make
  progress. Found by reading; duplicates now trigger the check too.
