# Saturated links

## Problem

On [separate machines](separate-machines.md#open), a full uplink of the leader or of a machine of banks got honest leaders replaced as
steadily slow. `MAX_RELAYED_BYTES` was suspected; the causes found were others.

- The leader's limit on uncommitted blocks starts at 2 MiB. Sent to 30 followers, that is half a second at 1 Gbit/s. It also grows with the measured
  round trip, which includes the leader's own queue.
- When a bank's 2 s of inline bodies ended, its backlog was proposed at once, and all followers fetched it from the leader.
- Frequent fetches made the leader relay every bank's bodies, so one machine of banks slowed all.
- A leader that waits for congested followers proposes empty blocks, which counted as spare room.

## Options

| Option | Result | Kept |
|---|---|---|
| A window per link: a minimum plus what echoes recently acknowledged | A block is acknowledged at once, so each was larger than the last, up to 850 KB per follower; view change | No |
| A window that follows the echo's delay: 40 ms, at least 1 MiB in all | With 31 replicas on 2 cores, busy processors delayed the echoes and the leader used under 400 Mbit/s; 4 view changes | No |
| The same with 60 ms and 3 MiB, and a forward is late after 150 ms instead of 100 | Below | Yes |
| The window alone, while all banks' bodies are inline | `bulk`: no view change, but the other banks' p50 rose from 0.8 to 2.5 s | No |
| While links are full, inline only for banks that caused a fetch, and let other requests pass | That p50 fell to 0.2 s | Yes |
| Forwards that are late while proposals commit slowly count as fast | Followers that vote after 450 ms no longer cost the view | Yes |
| They do not count at all | Together with the comparison of times below, 8 view changes in the case with namespaces | No |
| Compare the counts of slow and fast forwards, as before | With the new margin and order of forwards, a slow leader stayed 2.5 to 2.7 s in 12 of 20 runs. I first blamed the forwards that count as fast, but forwards of nearly proposed requests outnumbered the slow ones | No: their times are compared |
| Count surplus forwards against the leader | Colluding banks change the view on the virtual clock | No |
| Direct requests only up to 24 KiB / (n − 1) | With 31 replicas, seven machines of banks had a p99 of 421 to 574 ms, and the eighth left 13,038 calls unanswered | No |

On the virtual clock, banks send only the leader 1.5 times what it can relay. The slowest request of another bank, and view changes:

| Version | 1 Gbit/s | 250 Mbit/s |
|---|---|---|
| All changes | 269 ms, 0 | 318 ms, 0 |
| Without the link window | 1,032 ms, 1 | 732 ms, 1 |
| Without counting expected fetches | 665 ms, 0 | 1,246 ms, 1 |
| Without ignoring a repeated fetch whose answer is queued | 269 ms, 0 | 318 ms, 0 |
| Without the shorter inline time on full links | 241 ms, 0 | 279 ms, 0 |

The last row is a trade-off: such banks really need every body relayed, and use 95% of the link without it and 87% with it.

## Real processes

One run per row, 200,000 accounts, 20 ms round trips, calls time out after 10 s. Traffic between machines crosses user-space tunnels.
Each "after" is of the version at that time.

| Case | Version | View changes | Saved/s | Unanswered | Other banks' p99 |
|---|---|---|---|---|---|
| `bulk` at 1,000,000/s for 12 s, two thirds from one machine, 1 Gbit/s, 3 cores per replica | Before | 0 | 722,000 | 1,238,000 | 3,420 ms |
| | After | 0 | 965,000 | 0 | 408 ms |
| The same at half the rate and bandwidth, in network namespaces of one 8-core machine | Before | 18 | 319,000 | 1,114,000 | 3,066 ms |
| | After | 0 | 409,000 | 86,000 | 859 ms |
| `month-end` at 70,000/s for 15 s, 31 replicas with 4 cores, 1 Gbit/s | Before | 8 | 54,900 | 2,831 | |
| | After | 0 | 68,200 | 192 | |

In the last run five of eight machines of banks had a p99 of 403 to 825 ms, and three, with 280 to 350 banks each, 7.3 to 9.0 s.

## The banks' own link

On a full link a direct request times out, and its broadcast keeps the link full. While broadcasts take over 500 ms, the SDK now keeps the direct
route and lets later requests wait for the first fall-back. **That helps only a little.** With 1,650 small banks behind one link, which start with
a broadcast each, 15 s left these calls unanswered:

| Link | Before | After |
|---|---|---|
| 70 Mbit/s | 12,308 and 11,918 | 4,493 and 5,691 |
| 50 Mbit/s | 75,152 | 76,292 |

The run with 31 replicas preceded this change. A cure probably needs the sockets' own queue or round trip as a signal.

## Probes

With times compared, a slow leader was replaced after 1.48 to 1.52 s in 10 of 12 runs, and **after 2.5 to 2.6 s in two**, against a goal of 2 s.
Six of the runs had a shortened schedule. The final rule, which compares times and counts forwards behind congestion as fast, ran on a busy 32-core machine:
1.45 to 1.46 s in four short runs, and no view change in the case with namespaces. It was not run with 31 replicas.

The independent check then saw 2.5 to 2.6 s in 6 of 24 runs. At the limits on forwards, each request is forwarded so late that the delayed proposal is nearly there, so
most turnarounds look fast. Adding the first half's slow time made 15 of 16 runs pass, but in the other, three followers had no slow forward at all in the second half.
A probe, the newest of the banks' next requests, is exempt from the limits and shows the whole delay. With probes alone the third suspect came after 1.43 to 1.49 s in
32 of 32 runs, half of them on five cores. On the virtual clock, a leader that delays by 250 ms is still not always suspected.

## Left open

From reading only: with 31 replicas at 1 Gbit/s, a lying bank that gives each follower another request of 512 KiB makes the
leader relay 460 MB, which exceeds the timeout of those forwards.
