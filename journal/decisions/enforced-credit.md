# The receiver enforces credit: a debt waits in the queue of the grants

## Problem

Credit relied on the banks. The [pauses for a flood](../bugs/one-bank-flood-stops-commits.md) were a second mechanism with its own share, halving and doubling times. They
[throttled an honest bank](../bugs/honest-bank-throttled-after-congestion.md) after the congestion, and a flood of small requests still paused commits for 3.5 s at 20 Mbit/s.
Each session had its own share, and resends and replies had no credit.

## Design

`docs/protocol.md` has the rules.

1. **One queue.** Bytes beyond a bank's grants and its fair share are a debt. It waits among the demands, and the bank is not read until the bucket has paid it. A flood thus follows the same control loop as the grants,
   and its pauses end with the congestion.
2. **Small receive buffers** while a bank has debts, so that reads and arrivals are the same thing.
3. **Refusal.** Replicas read a paused bank at different times, and then send each other what only some have, up to six times each. So of what no demand has announced, they admit 16 kB/s.
4. **On a thin link** a follower announces 21 kB of one bank at a time, and the leader's window stays at its minimum for 30 s instead of 0.2 s.
5. **Replies of 16 KiB or more**, [except live pages](../bugs/reply-queue-starves-live-feeds.md), wait for a second bucket. Its signal is the delay that the peers report of this replica's output.
6. **The SDK** resends only with a grant after it was cut off or while links are full, and asks again if the network has delayed a grant by 1 s.

## Floods

Real processes in network namespaces, links of 20 Mbit/s with 50 ms of queue, 40 honest banks, one flooding bank with 16 sessions for 6 to 15 s, one run per cell. Each row adds to the one above.
The machine had a load average of 70 to 260. Rows marked * ran without priority for the cores, and show little. Cells are the longest commit gap in ms, and the view changes.

| Version | Small requests | Large requests |
|---|---|---|
| * Before | 3,536; 11 | Not run |
| * Debts, with `TCP_WINDOW_CLAMP` of 16 KiB | 7,969; 17 | 3,670; 11 |
| Refusal, a lane window of 21 kB for all banks, the leader's small window | 1,108; 5 | 251; 1 |
| `SO_RCVBUF` instead of the clamp. The refusal lasts while the limit on the request rate pauses the bank | 567; 1 | 247; 0 |
| A tolerance of 100 ms of the link instead of 16 KiB, without the lane window | 769; 3 | 911; 2 |
| The same with round trips of 20 ms: without and with the lane window | 2,098; 2 and 1,208; 3 | Not run |
| A tolerance of 16 KiB and 10 ms, and the lane window per bank. Round trips of 20 ms | 511; 0 | 105; 0 |
| With the estimates of loss and jitter | 646; 1 | Not run |

At 50 Mbit/s the last version had 573 ms and two view changes with four banks' small requests. Large requests gave 448 ms with three view changes in 8 s, and * 1,436 ms with eight in 30 s,
probably because a flood that only the link slowed had no debt for a second, so that its requests were admitted again. With 10 s of metering, as shipped, * 20 s of that flood gave 287 ms and no view change.

What failed:

- **Metered reads alone were worse than the pauses.** I expected a flood at its fair share to be harmless. The old share of 32 KiB/s had hidden the copies between the replicas, which went on for 7 s after the flood.
- **`TCP_WINDOW_CLAMP` bounds a round trip, not a pause.** `ss` showed up to 716 kB unread per clamped socket. Reading those made the estimate of the link swing between 2 and 305 Mbit/s. With `SO_RCVBUF` it stayed at 17 to 19.
  That option ends the kernel's tuning, so the transport restores it with `SO_BUF_LOCK` and `SO_RCVLOWAT`.
- **One lane window for all banks** cost a second view change under honest overload in two of four simulator seeds, also at twice the size.
- **One share per bank by an offset in the queue** starved a bank of 16 sessions, whose offsets stemmed from the larger grants before the congestion. Now only one backlog per bank is in the queue.

Rejected without building: a higher price for debts. It lowers the estimate of the link, ends the congestion and so needs a penalty that outlasts it, which was the regression.

## Reconnection

800 banks submit 1,000 transfers each over 30 Mbit/s, and their network drops all packets for 4 s. The longest time without a new height after that, one run each:

| Version | Gap, s | View changes |
|---|---|---|
| * Before | 20.5 | 6 |
| Debts and refusal, with the earlier SDK | 35.2 | 7 |
| * Resends wait for a grant | 3.1 | 5 |
| A grant that is 250 ms late is asked for again | 1.9 | 3 |
| * Also the window of outstanding grants; two runs | 0.4, 0.4 | 0, 0 |

The report blamed the resends alone. But a bank that waits for a grant keeps its connections, so TCP probably delivered all grants of the outage together. Enforcement does not help there, because each bank stays within its credit.
The last row's version also had a gap of 0.8 s with two view changes, and 3.6 s with banks of the earlier SDK, whose calls were all answered.

A limit of 250 ms on a grant's delay also discarded the first round of a burst of 1,800 banks in the simulator, which then carried 70% of the link. With 1 s, as shipped, that test passes, and the gap above was 0.8 s with one view change.
1,800 banks with 300 transfers each at 20 Mbit/s had 0.7 s and one view change.

## Replies

Banks export statements over 20 Mbit/s beside a light load, one run each, all without priority for the cores:

| Version | Banks | Commit gap, ms | View changes | Uplinks |
|---|---|---|---|---|
| Before | 200 | 2,875 | 7 | All full |
| A bucket that follows the delay of the replica's input | 200 | 611 | 0 | Four full: the median needs a majority of the peers |
| The peers report the delay of its output; two runs | 100 | 109, 92 | 0, 0 | 40 to 95% of the link, about 65% on average. The second run's statements took 32 s |

That misses 80% of the link. A page of 100 kB is 40 ms of that link, against a target delay of 5 ms, which probably keeps the rate low. Smaller units need frames that can be sent in parts.
At first one bank could hold all 64 MiB of the queue, which a test of memory found; it now has 16.

## An honest bank with four sessions

80,000 transfers/s on 20 Mbit/s, then 1,000 Mbit/s: a commit gap of 0.1 s, no view change, and the offered rate from the first second. The previous version passed this script too, with one view change,
so only the unit test shows the regression and its fix.

## What stands in the way

- **Hundreds of banks that ignore credit in one burst.** A connection's first window is 64 KiB before the replica knows its bank. A small buffer on the listener and on every idle connection would bound it,
  but an advertised window cannot be withdrawn, so it would protect only against banks that have never sent a large request. It was not built.
- **A bank that stays within its credit and sends each replica other requests.** The replicas' copies then fill the uplinks, and one request of 512 KiB takes 1.2 s of 20 Mbit/s.
  A flood that a starved host slowed below the link had that effect: gaps of 2.2 to 4.3 s. Votes would have to pass bodies on the peers' connections.
- **Demands alone.** A bank now has one share and pays for each demand, but its one unused grant can still delay others by half a second. Only unit tests cover this, since no program sends such demands.
- **A state transfer on a link that banks fill** was not attempted.
