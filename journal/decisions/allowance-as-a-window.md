# The allowance is a window

## Problem

[Credit](credit-by-rate.md) made the start of every load slow: 21% of the slowest calls through restarts, and a p99 of 56 instead of 47 ms in 5 s at 5,000/s.
While measuring that, I found that it also failed at its purpose. 1,800 equal banks that offer four times a link of 20 Mbit/s stopped commits for over 2.5 s.

Both had one cause. What a session sent without a grant counted against its allowance for 100 ms, whatever became of it.

- On an idle link that is twice as long as a commit takes, and a new stream stopped for one grant after another during its first 0.3 s.
- On a full link it is too short. Every session sent again after 100 ms, while the replicas' notices waited behind those requests.

## Design

A request counts until it is acknowledged: by its answer, or by the grant of a later demand, which follows it on every connection. What a steady rate has in flight during one commit is not counted.
After a grant that covered the backlog, the backlog's growth during the wait gives that rate at once. The period of 100 ms is gone, and no constant was added.

## Results

Simulator, 1,800 banks, 20 ms round trips, seed 1, one run each. *Slow* is the milliseconds of calls in the first 0.5 s that took over 52 ms, of which 44 are the commit.
Sessions have first made some reads, as in `bench`, unless they are *new*.

| Start of `month-end` | Before: slow; p99 of 0.5 s | The window without the growth | The window |
|---|---|---|---|
| 5,000/s | 49; 71 ms | 25; 63 | 10; 59 |
| 5,000/s, new | 55; 74 | Not run | 20; 65 |
| 70,000/s, links unmeasured | 67; 89 | Not run | 32; 89 |
| 70,000/s, links measured | Not run | 54; 70 | 35; 70 |
| 70,000/s, new | 73; 89 | Not run | 51; 91 |

| 20 Mbit/s, 1,800 banks | Before: gap; view changes; calls/s in the first 2.5 s | After |
|---|---|---|
| Equal banks, four times the link | Over 2,500 ms; 2; 0 | 715 ms; 0, and one later; 11,900 |
| `month-end`, four times the link | 847 ms; 2; 500 | 266 ms; 1; 9,900 |
| 230,000 calls within 200 ms | 624 ms; 3; 2,600 | 523 ms; 0; 15,500 |
| 220,000 calls within 10 ms | 711 ms; 0; 12,600 | The same |

Those runs precede one correction. The [invariant](credit-on-idle-and-full-links.md#the-invariant) failed in one of 1,250 seeds: a backlog could use the bytes of a commit, and a late answer counted as a recent rate. Neither is possible now.

Real processes on 32 EPYC vCPUs, three alternating runs against d15afceb. The host took about 3 cores during the second run of the new build's last two cases, and up to 1.1 otherwise.

| Case | d15afceb | The window | Before, in earlier sittings |
|---|---|---|---|
| 5,000/s for 5 s: p99, ms | 47.1, 47.0, 48.4 | 48.0, 48.3, 49.6 | 55 to 56 against 47 |
| Its p99.9 | 49, 50, 52 | 60, 61, 62 | |
| `month-end` at 2,800,000/s for 6 s: thousands saved per second | 589, 626, 490 | 581, 395, 551 | 561 against 685 |
| `bulk` at 1,500,000/s for 3 s without delay: p50, ms | 12, 11, 37 | 22, 150, 27 | 14 to 22 against 9 |
| Its p99 | 83, 46, 116 | 82, 271, 81 | 56 to 106 against 20 to 28 |

The spread hides any difference in overload. `bulk` has not improved, and the change does not address it.

## Requests are broadcast after a delayed grant

With 320 uneven banks at four times 20 Mbit/s, the window changed the view twice with seed 1. Small granted requests went to the leader alone, whose six relayed copies no grant had paid for.
A session whose last grant has waited for tokens now broadcasts while it needs grants. All figures above precede this change.

| Variant | Seeds that meet the goals |
|---|---|
| The window | 3 of 5 |
| No rate from the growth, or none after a late grant | 4 of 5 each |
| A congested session copies only its oldest overdue request | 4 of 6 |
| Broadcasts with any grant. That also broadcasts during a stall on idle links, which two tests forbid | 6 of 6 |
| Broadcasts after a delayed grant (kept) | 5 of 6. The other carries 89.9% instead of 90%, without a view change |

Overloaded links that fall to a quarter of their bandwidth had changed the view twice. They now do so at most once at each of that test's four loads, so it is no longer an expected failure.

## Why one round trip stays

In its first round trip the largest bank of `month-end` has 26 KB to send. It cannot know whether 1,799 others do the same, which would fill 20 Mbit/s for 19 s.
So a stream waits for one grant. Above 2,000 calls/s it waits for a second, because its first demand had the size of one call, and for a third if its own link is unmeasured.
A submission of 1,000 transfers from a bank that is otherwise idle always waits for one.

| Option | Result |
|---|---|
| Twice the growth, and a constant on top | Slow: 8 instead of 11 at 5,000/s, and 29 instead of 32 at 70,000/s. Not kept |
| An idle link returns twice the arrived bytes to the bucket | A step to 1,500 backlogs of 30 KB a second: p99 89 instead of 88 ms. Not kept |
| A first demand for the extrapolated rate; not built | Three calls in a loop look like 20,000 a second. If all banks make them at once, their unused grants delay each other for about a second |
| Send the whole backlog after a prompt grant; not built | It multiplies what has arrived by 30, which fills a thin link for 3 s at round trips of 100 ms |
| Measure the capacity with padding; not built | The only way to remove the wait. A traffic shaper passes a short burst at any speed, so the padding must be about as large as the allowances that it justifies, 60 MB per replica |

## Honest banks were paused

Under overload a single bank could stall for 1.5 s. A trace showed replicas that paused honest sessions for ignoring their credit.
A session sends on the grants of the faster replicas, so a slower one compares it with an equal share of its capacity. But small demands leave most of their shares to the large ones.
A paused session's requests then arrived together, and caused the next pause.

The share is now what the replica itself grants to a backlog. `overload` with 200 banks, 0.24 cores and 50 Mbit/s, seed 1:

| | The longest stall of a bank | Lowest fair share | Calls/s | View changes |
|---|---|---|---|---|
| Equal share | 1,672 ms | 0.55 | 105,000 | 2 |
| Granted share | 715 ms | 0.70 | 105,300 | 2 |

Pauses remain in the first second, when sessions copy their overdue direct requests to all replicas, which needs no credit.

## A controller's restriction

At four times a link of 20 Mbit/s, an idle session's call took 90 to 160 ms, because both the demands and the pool are fair queues. A session with four calls a second waited up to 1.5 s in its own SDK, for the rate of small requests.
So the SDK now sends a restriction at once and to all replicas, one at a time. The replicas need no rule for it.

On overloaded hosts with 0.1 cores, an idle session's call took 0.7 to 1.6 s. The leader's pool held under 1.1 MB, so the time passes in verification and execution, where no request can overtake another.
