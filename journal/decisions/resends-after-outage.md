# Why a large bank lost its outcomes after an outage

## Problem

One of twelve chaos runs at 70,000/s ended with 121,634 transfers `too_old`, and the others had up to
726,000 unanswered calls. The suspect was the read budget. It explained the small losses, not the failure.

All runs are `chaos --banks 20 --accounts 200000 --rate 70000 --duration 240 --retention 1GB --rtt-ms 20`
on an 8-core virtual machine. Five runs did not fail. Confining seed 18 to four cores with `taskset` did.

| Version, seed 18 on four cores, one run each | Unanswered | Of those, never sent | Ended `too_old` |
|---|---|---|---|
| Before | 2,968,704 | 222,364 | 580,023 |
| Reads charged by the page | 1,688,850 | 81,746 | 107,145 |
| Also no batch sent just before its deadline | 173,080 | 171,523 | 0 |

The later rows also contain the [changes to the leader's pipeline](floods.md) made until then. A later commit gave
234,726 unanswered calls, all of them never sent, and none `too_old`.

## Two causes

**The read budget.** On eight cores, all 222 to 58,565 unanswered calls per run came back early, so they were
`throttled`. After an outage the SDK signs its window again, each duplicate cost its bank 20 µs, and a bank
with an empty budget has its new transfers refused too. But a resent request repeats adjacent records, 64 of
which share one verified read. A later record in the same page now costs 1 µs. The next 8-core run had no
unanswered call. Scattered look-ups cost what they did.

**A first-in, first-out queue with deadlines.** I expected that fix to end the failure, and it did not. The
history showed why: the second largest bank got no answer at all for 80 s while the small banks' latency was
150 ms. Once its queue in the SDK was 20 s long, the oldest batch was always about to expire. It was sent,
executed, and timed out a few milliseconds later. Each timeout counted as congestion and kept the window at one
batch, so the queue never shrank. The resends joined the same queue.

| Option | Verdict |
|---|---|
| Give a sent batch a new timeout | No: a call could outlast `Limits::timeout` |
| Serve the queue last in, first out | Not built: it reorders a bank's calls under every backlog |
| Expire queued batches early | Built first. It completed later calls before earlier ones, which an existing test forbids |
| At sending, drop a batch that has less than a retry timeout left | Chosen. The caller learns `NotSent`, which is definite |
| Retry `throttled` operations inside the session | Not needed after the first fix |

The checker had passed the 80 s, because other banks were being served. It now limits each bank's stall too.

## Left open

The 171,523 calls that were never sent belong to the largest banks, in a period in which the cluster's latency
exceeded a second. Their windows had shrunk to one batch per round trip.

After all seven replicas were paused for 15 s, the largest of 20 banks also needed 6 s to drain its backlog, at a rising rate. That looks like a slow start, but the cluster
answered 190,000 to 310,000 calls a second from the first second on. So at least there it is fair queueing: the bank's share grows as the others finish.
