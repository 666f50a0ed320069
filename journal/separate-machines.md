# Separate machines, more replicas and more banks

## Problem

Loopback has no bandwidth or packet limit. The first test on separate machines collapsed with 1,800 banks
(`request-routing.md`), and nothing had run with more than seven replicas or 1,800 banks under load.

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
| Only the follower's own MAC (`inline-bodies.md`) | Leader's uplink about 17% lower | Yes |
| A quiet bank broadcasts every 16 to 32 s, not every 2 to 4 | With 18,000 banks, a follower checks 1,450 signatures a second instead of 3,250, and uses 1.1 cores instead of 1.5. The cost: after a view change, more idle banks first try the old leader | Yes |
| Blocks f/2 times further apart | With 31 replicas, 97 blocks/s instead of 268; a follower's ordering thread 34% busy instead of 46%; p50 107 ms instead of 117 | Yes |
| The leader does not inline a forwarded request that it also has from the bank | Not measured by itself | Yes |

## A leader whose uplink is too slow

31 replicas at 70,000/s want 1.2 to 1.8 Gbit/s from the leader. At 1 Gbit/s the first run saved 61,000/s with a p99 of
3.3 s and replaced two leaders as slow. Proposals queued behind bodies; followers forwarded the requests that seemed overdue; the leader
inlined those too, although the banks had sent them to everyone; and direct requests timed out and were broadcast.

With the last three changes above, and the SDK's stronger response to a standing queue (`sdk-batching.md`), the same case saves the full rate
with a p99 of 463 and 666 ms and no view change: the banks send 10,500 requests/s instead of 15,000. Seven replicas at
300 Mbit/s adapt in the same way. A third run of that case is left out because one machine of banks missed its start time.

Not built: relaying bodies through followers. It would make the leader's uplink independent of the replica count, for a sixth delay.

## Open

The first load on every new cluster met one commit gap of about 300 ms, and the metrics of the three replicas that I checked showed one execution step above 130 ms.
It does not happen on the 32-core machine. My guess is the first touch of the empty id index, whose shards all grow at once, in virtual
machines whose memory is backed on demand. I did not verify it.
