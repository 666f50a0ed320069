# One sync and one certificate per block

## Problem

At 20 ms round trips the leader made 800 blocks a second, whatever the load. Each cost every replica three votes, two or three syncs and two certificates, although fast votes committed
nearly all of them. The leader verified most requests singly. Seven replicas used 9.2 cores at 5,000 transfers/s and 15.4 at 70,000/s.

## Options

| Option | Verdict |
|---|---|
| Send a prepare only for every fourth block | Not built. After a late fast commit the slow path would start from its first round, two message delays later than before |
| **Send every prepare with the fast vote, and defer the certificate and the commit vote** | Kept. A prepare in the same append and packet costs one signature. The slow path starts at most 1.25 ms later, and as before once two replicas are down |
| The leader signs its proposal before its sync, so that followers need not wait for its prepare | Rejected. It would save one of the two serial syncs, but no signature may leave before its record is durable |
| Raise the high certificate without a commit vote | Not built. It needs a new rule in the signer, and saves a seventh of one vote per block |
| Send a lagging peer the fast certificate | Not built. Answering its commit vote with one's own needs no new message |
| Precomputed tables for the replicas' keys | Not built. By counting point additions it saves about 0.2 cores, for a verification equation of our own |

Votes are only delayed or omitted. The abstract model, with commit votes omitted for blocks that have a fast quorum, found no violation: exhaustively with four replicas (42,136 and 445,374 states),
and in 20,000 random executions with seven, two of them faulty, and lost records. 300 fresh simulator seeds passed with the first version, and 300 others with the final one.

## What each change gains

`month-end` at 70,000/s for 6 s, 200,000 accounts, a quiet guest with 32 EPYC vCPUs and one disk, three runs each. Every variant differs from the second row in one switch, and reads once per block.

| Variant | Replicas' cores | p50 ms | p99 ms | Blocks/s |
|---|---|---|---|---|
| Before (d15afceb) | 15.7, 15.4, 15.3 | 47.5, 46.4, 46.8 | 61.0, 52.0, 53.7 | 775 |
| **All changes** | 9.9, 9.7, 9.7 | 47.1, 47.0, 47.0 | 51.8, 51.5, 51.7 | 408 |
| Nothing deferred | 11.1, 10.8, 10.8 | 47.3, 47.0, 47.2 | 52.0, 51.6, 53.6 | 408 |
| The leader reads at once | 12.0, 11.6, 11.9 | 46.1, 45.8, 46.0 | 49.8, 49.7, 50.2 | 409 |
| Blocks 1.6 ms apart instead of 2.5 | 11.9, 11.6, 11.7 | 46.1, 45.8, 46.1 | 50.4, 49.7, 50.7 | 617 |
| Followers' ordering reads every 0.3 ms; not kept | 9.9, 9.5, 9.3 | 47.6, 47.3, 47.1 | 52.9, 52.0, 51.6 | 410 |
| Three bank threads instead of eight; not kept | 9.0, 8.8, 8.2 | 48.6, 48.6, 47.8 | 54.0, 54.0, 53.1 | 407 |
| A quarter of the SDK's base interval; not kept | 10.4, 10.4, 9.9 | 47.2, 47.3, 46.9 | 51.8, 52.1, 51.8 | 407 |
| All files in memory, as a bound on what other writes cost the WAL | 9.3, 9.4, 8.5 | 46.3, 46.3, 46.0 | 50.8, 50.7, 50.1 | 412 |

With the load generator, the CPU time is 0.70 of what it was. At 5,000/s the replicas use 4.7, 4.5 and 4.6 cores against 9.4, 9.2 and 9.1, which is 0.54 with the generator,
and the p99 rises from 47.1 to 48.5 ms. The aims were 0.55 and 0.4.

Reading once per block saved 2.1 cores but cost 1.8 ms of p99, since the batch must start about 1.2 ms before its block. `max_input_interval_us = 0` gives that latency back.
These later changes have no measurement of their own on a quiet host:

- Two reads per block, which halves the last batch.
- Checkpoint votes, truncations and commit votes for committed blocks share the next block's sync.
- Nothing is deferred for two vote delays after a commit by commit votes.
- A stopping leader hands over after its own last prepare, one round trip earlier.

## The limit

Four message delays take 40 ms. By estimate the rest of the median is the wait for a block (1.25 ms), the leader's batch (1.1), two syncs with their signatures and wake-ups (1.7),
the certificate, execution and replies (0.8), and the SDK (1 to 2). A follower's ordering thread still takes 0.8 ms per block, of which signatures are an estimated quarter. The remainder is mostly
system calls and wake-ups, which injected delay doubles. Replies are the largest remaining cost: the followers' bank threads take 2.3 cores for 130,000 a second.

## Restarts and higher loads: no result

The second sitting had a contended host. It withheld 1.5, 6.2 and 3.8 cores in the runs of the old build, and 6.2, 4.5 and 5.6 in those of the new one, which also had the relay budget and credit.

| p99 in ms | Before | After |
|---|---|---|
| A follower and two leaders restart within 32 s | 97, 139, 90 | 184, 109, 191 |
| `uniform` at 70,000/s | 96, 138, 123 | 215, 139, 100 |
| `month-end` at 350,000/s | 170, 462, 220 | 963, 175, 1,548 |
| `month-end` at 700,000/s | 3,017, 1,803, 709 | 4,325, 3,949, 5,931 |

The new build's medians are worse in every row. The withheld time may explain that, but a regression under contention is not excluded. One cause was found afterwards by reading, and removed: each proposal
postponed a bank loop's overdue read. Latency without delay and the `bulk` rate were not measured. Blocks are paced as before below round trips of 6.4 ms, and reads below 9.6 ms.

## What went wrong

- With a high certificate that trailed by up to 16 blocks, an idle cluster's was 1.6 s old. It is now raised every 50 ms.
- Pacing a new view's first blocks made the slowest call after a pause miss its limit by 1 ms. Pacing starts after the view's first execution.
- New traces exposed a race in the SDK: a retry timer that expired between two replies signed the request again, and counted as withheld replies.
- They also showed a bank that stayed for 2 s with a relaying follower that ignored it, because only two peers reported each forwarded request. Skipping those answers was not enough. Counting every retry
  against the follower failed `serve_banks_while_the_leader_and_a_follower_ignore_them`. A retry with one report now counts. Each variant ran on one seed per test only.
- I expected the cost per block to halve. A follower's ordering thread takes as long per block as before, probably because sparser blocks share fewer wake-ups. Without deferring it takes more.
