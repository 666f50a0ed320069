# One clock for all complaints, and the waits that remain

## Problem

Three known issues looked like one cause, a timer that charges the leader for another replica's outage. Only one was.

| Issue | Cause |
|---|---|
| [A restarted leader lost its view](../bugs/restarted-leader-loses-view.md) | The timers ran while the leader was excused |
| [An outage of 25 s ended the view](../bugs/outage-ends-the-view.md) | No timer. The leader handed over by itself |
| A claimed lost record, and withheld votes | See below |

## Options

| Option | Why not, or why |
|---|---|
| The clock stops whenever the link to the leader is down | A faulty leader would cut off f honest followers, and so silence their complaints. It could then censor a bank that only one other follower serves |
| It stops after an interruption until the leader is back, for 400 ms at most (kept) | Those 400 ms already delayed two kinds of complaint. Now they delay all, and faulty replicas cannot cause an interruption while 2f+1 honest ones run |
| The same for 1.2 s, which covers a lost dial | Not built. In a real run the view change ended the outage after 0.79 s, and the leader reconnected after 0.95 s |

**Cost,** by counting: after an outage, a faulty leader can stay 400 ms longer. `repro back-off-outlasts-outage` gave a stall of 0.8 s.

With all of these changes, 810 fresh seeds from 9,100,000 and 9,200,000 ran over five profiles. One failed: 9100031 of `view-reset`, with the known `LostDetails` of hundreds of small segments, in a build before their fix.

## The waits that remain

R is the round trip and S the sync time. Only the first argument holds for every protocol. The others hold for these voting rules and a stable leader, and name what would have to change.

**A claimed lost record.** A faulty replica can really erase its disk, so peers receive the same messages as from an honest one. That one [must vote again, and cannot in this view](../bugs/claimed-lost-record-ends-view.md).
The limit per follower exists: one view change in 20 s, of about 55 ms. Doubling that interval was not built, because it would keep an honest replica with a failing disk out for longer.

**A needed sync of 1.5 s.** Each quorum needs the slow replica. Its timeout, its prepare and its commit vote each depend on a certificate with the one before, and each is durable before it is signed.
That is 3S after the sync in progress, so 4.5 to 6 s, with no timer in it. Sharing one sync between the two votes [would sign before the sync](../bugs/failover-with-a-slow-disk.md), and fail from S = 1.67 s instead of 1.25 s.

**Withheld votes beside one slow disk.** An honest leader's certificates then take up to 2S and its commits 4S, which is 2.8 s at S = 700 ms.
A faulty leader can show three honest followers the same messages: it withholds proposals from the other two, and its accomplice votes late and reports a slow disk.
So whatever keeps the honest leader also keeps one that delays every commit by 2.8 s, or by more if the accomplice claims more. Today that leader goes within 0.6 s, and the honest one costs view changes while commits continue.
The earlier argument, that two such leaders would exceed 5 s, is too weak: only the first view after a commit needs the long limit. To separate the cases, followers would have to fetch each proposal that they see f+1 votes for. That is not built.

**Two censors.** The worst phase of each step is:

| Step | Time | R = 100, S = 300 ms |
|---|---|---|
| The request arrives, is overdue, and is acknowledged | 225 ms + 2R | 425 |
| Two timeouts: a fetch, a proposal and a vote behind a sync in progress | 2 × (200 ms + 1.5R + 2.2S) | 2,020 |
| Two view changes: complaints, suspects and timeouts behind a sync in progress | 2 × (1.5R + 2S) | 1,500 |
| The commit and the reply | 2R + 4S | 1,400 |
| Sum | 625 ms + 10R + 12.4S | 5,345 |

Without any margin that is still 10R + 12S, which exceeds 5 s from R = 140 ms on. A shorter timeout replaces honest leaders. Only rotating leaders avoid the timeouts, at one more delay for every call.

**The leader that once stayed for 3.7 s** was not reproduced. `benchmarks/degrade leader-throttling-lanes` replaced it after 897, 921 and 923 ms on 32 cores, and after 939, 929 and 1,061 ms on 12, 8 and 6. So a saturated host does not explain it, although 8 and 6 cores did not carry the load afterwards. On 6, the checker reported banks that had waited for over 5 s.
An evaluation period from before the load would, and [that is now shorter](slow-successor.md#later-the-load-decides-only-about-successors) only if the load has not risen.
