# Separate machines, more replicas and more banks

## Problem

Loopback has no bandwidth or packet limit. The first test on separate machines collapsed with 1,800 banks
(`decisions/request-routing.md`), and nothing had run with more than seven replicas or 1,800 banks under load.

## Topology and floor

Round trips in ms between the sites, each with one replica and one machine of banks. Replica 1 led.

| Site | 0 | 1 | 2 | 3 | 4 | 5 | 6 | Banks of `month-end` | Floor | p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0 |  | 10 | 16 | 24 | 32 | 44 | 50 | 36 to 150 | 65 | 76 to 77 | 106 to 108 |
| 1 | 10 |  | 12 | 22 | 30 | 50 | 46 | 1 | 58 | 70 to 75 | 91 to 106 |
| 2 | 16 | 12 |  | 30 | 26 | 56 | 40 | 151 to 600 | 67 | 76 | 107 to 109 |
| 3 | 24 | 22 | 30 |  | 52 | 54 | 62 | 4 to 9 | 76 | 88 to 89 | 109 to 112 |
| 4 | 32 | 30 | 26 | 52 |  | 60 | 34 | 601 to 1,800 | 82 | 92 to 93 | 116 to 120 |
| 5 | 44 | 50 | 56 | 54 | 60 |  | 70 | 2 and 3 | 102 | 114 to 115 | 134 to 142 |
| 6 | 50 | 46 | 40 | 62 | 34 | 70 |  | 10 to 35 | 95 | 107 to 108 | 140 to 143 |

The floor is the way to the leader, then the proposal, the fifth prepare, the fifth commit and the third reply to
arrive, with no processing. The goal of 1.3 times the floor is read against the farthest site's, because that site
decides the p99 of all calls. **Against its own floor, no site's p99 is within 1.3.**

## Where the rest goes

At 200 transfers/s the median is 3 to 6 ms above the floor. At 70,000/s it is 9 to 17 ms above, and the p99 another 20 to 35.
A UDP echo beside the load suggests that most of this is the tunnel: a round trip to the leader's machine, which is within 1 ms of
its setting at the median and 3 ms at p99 when idle, is then 2 to 3 ms longer at the median and 10 to 40 at p99.

A direct request is ten packets: itself, four replies, and a TCP acknowledgement for each. 70,000 transfers/s are 22,000
requests/s, so the banks send and receive 3 packets per transfer, and the leader 38,000 a second each way, 1.1 per transfer.
Half of the requests come from the 1,650 banks that send fewer than 50 calls a second, which no wait within the goal can batch.

## What was tried

Runs of 12 to 20 s. Repeats of one setting differ by 3 to 10 ms at p99, and other tenants took up to three of a machine's cores
at times, so only the counts rank these options.

| Change | Effect | Kept |
|---|---|---|
| CUBIC instead of BBR; I suspected BBR's periodic probe of the round trip | The same tail. One run of `bulk`: p99 of 280 to 325 ms by site against 135 to 180 | No |
| No spare replier | 17% fewer packets at the banks, none fewer at the leader | No: one pause would delay the bank |
| Twice the SDK's base interval | 12% fewer requests, p50 2 ms higher | No |
| Busy banks wait less for a small queue; a wider allowance for jitter | p99 of 131 to 136 ms against 134 to 136 | No |
| Only the follower's own MAC (`decisions/inline-bodies.md`) | Leader's uplink about 17% lower | Yes |
| A quiet bank broadcasts every 16 to 32 s, not every 2 to 4 | With 18,000 banks, a follower checks 1,450 signatures a second instead of 3,250, and uses 1.1 cores instead of 1.5. The cost: after a view change, more idle banks first try the old leader | Yes |
| Blocks f/2 times further apart | With 31 replicas, 97 blocks/s instead of 268; a follower's ordering thread 34% busy instead of 46%; p50 107 ms instead of 117 | Yes |
| The leader does not inline a forwarded request that it also has from the bank | Not measured by itself | Yes |

## A leader whose uplink is too slow

31 replicas at 70,000/s want 1.2 to 1.8 Gbit/s from the leader. At 1 Gbit/s the first run saved 61,000/s with a p99 of
3.3 s and replaced two leaders as slow. Proposals queued behind bodies; followers forwarded the requests that seemed overdue; the leader
inlined those too, although the banks had sent them to everyone; and direct requests timed out and were broadcast.

With the last three changes above, and the SDK's stronger response to a standing queue (`decisions/sdk-batching.md`), the same case saves the full rate
with a p99 of 463 and 666 ms and no view change: the banks send 10,500 requests/s instead of 15,000. Seven replicas at
300 Mbit/s adapt in the same way. A third run of that case is left out because one machine of banks missed its start time.

Not built: relaying bodies through followers. It would make the leader's uplink independent of the replica count, for a sixth delay.

## Results with those changes

These leave out the first load on each cluster. The last two rows of the first table are of still earlier commits.

| Load | Runs | Saved/s | p50 ms | p99 ms | Goal |
|---|---|---|---|---|---|
| `month-end` at 70,000/s | Three of 40 s | 69,800 to 69,900 | 88 to 89 | 130.8 to 132.5 | 1.3 times the floor, 132.6: met with no margin |
| The same beside 4,000 UDP probes/s to the leader | Three of 40 s | 69,800 to 69,900 | 88 to 89 | 130.6 to 133.1 | One run missed it |
| `bulk` at 1,000,000/s | Three of 20 s | 985,000 to 996,000 | 86 to 88 | 116 to 122 | 700,000/s: met |
| `month-end` at 70,000/s, 300 Mbit/s each | Two of 15 s | 69,500 | 110 to 116 | 236 to 248 | |
| `month-end` at 70,000/s, all banks on one machine | One of 15 s | 69,200 | 116 | 365 | |

| Replicas | Banks | p50 ms | p99 ms | Leader's cores | Median follower's cores | Leader's uplink, Mbit/s |
|---|---|---|---|---|---|---|
| 4, in the four nearest sites | 1,800 | 38 to 44 | 85 to 95 | 1.8 to 2.0 | 1.0 to 1.1 | 210 to 260 |
| 7 (the runs above) | 1,800 | 88 to 89 | 131 to 133 | 1.9 to 2.0 | 1.0 to 1.1 | 390 to 420 |
| 13 | 1,800 | 84 to 87 | 133 to 148 | 1.7 | 0.8 | 680 to 730 |
| 31 | 1,800 | 109 to 115 | 168 to 191 | 1.5 | 0.7 to 0.8 | 1,210 to 1,370 |
| 31 at 1 Gbit/s, two runs | 1,800 | 149 to 170 | 463 to 666 | 1.2 to 1.3 | 0.7 | The limit |
| 7 | 18,000 | 84 to 90 | 129 to 142 | 1.9 to 2.0 | 1.0 to 1.1 | 370 to 420 |

The first load on every new cluster met one commit gap of about 300 ms, with one execution step above 130 ms. The first block touched
every shard of the empty id index, in virtual machines whose memory is backed on demand. A replica now faults those pages in at start-up.

## Measured again at b0c5666

[Performance](measurements-of-formats-1-to-3.md#separate-machines) has the totals. The first load's longest commit gap was 160 ms, against 150 and
109 ms in the next two runs, but its p99 was still the highest at every site.

| Site | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| p99 of the first load, ms | 130 | 111 | 122 | 127 | 121 | 155 | 154 |
| p99 of the next two, ms | 110 to 119 | 106 to 108 | 109 to 110 | 106 to 108 | 110 to 116 | 135 to 143 | 138 to 141 |

Two runs are left out because generators missed the start time: 18,000 banks with 11 of 14 machines (68,200/s, p99 148 ms), and
31 replicas with 12 of 13 (67,200/s, p99 154 ms). With 13 replicas, and with 31 at 1 Gbit/s, banks 901 to 1,350 were in site 1.

## Open

[A later entry](saturated-links.md) addresses these.

- **A saturated uplink replaces honest leaders.** With 31 replicas at 1 Gbit/s, two of three runs changed the view seven times in 20 s, with
  the reason "it is steadily slow". So the changes above do not reliably prevent that.
- **The uplink of a machine of banks can cause the same.** `bulk` at 1,000,000/s with the bank ranges of `month-end` makes site 4 send 667,000/s,
  which I estimate at 1.1 Gbit/s to seven replicas. Replica 1, the leader at the start of both runs, sent 750 to 890 Mbit/s instead of 40, probably the bodies
  that followers lacked, and the view changed 16 times. The balances were correct.
- In one run with 31 replicas and no bandwidth limit, the machine with banks 601 to 1,200 had a p50 of 2.1 s and a p99 of 15 s. Another
  with as many connections in the same site had 118 and 196 ms. I did not find the cause.
