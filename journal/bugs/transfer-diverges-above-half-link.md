# A transfer does not finish while broadcasts take half of the link

This bug is open.

**Found by** an independent model tester of the cluster under faults.

**How it showed.** With `--retention 40MB`, which discards expired segments, and 95,000 bulk transfers/s, a wiped replica on a link of 40 Mbit/s was still transferring after 130 s. It also raised `clock_offset`, although all replicas shared one clock.

**Cause.** The sockets' byte counts during the transfer showed 20 Mbit/s of banks' broadcasts, about 5 of ordering and 15 of state. The history grew by about 40 Mbit/s (53 bytes per transfer), and the peers deleted it at that rate.
The formula in the documentation had assumed that a transfer has the link alone, and that records are as large as requests.

**Attempts.** One run of 60 s each on real processes. "Pause" fetches no bodies during any transfer, the first included. "Skip" makes the SDK send nothing for 5 s to a replica that has answered `not_ready`.

| Change | Link, Mbit/s | Result |
|---|---|---|
| Pause | 40 | Not finished: the broadcasts still take half of the link |
| Skip | 40 | Not finished: ordering fetches the same bodies from the peers |
| Both | 40 | Ready after 25 s, without `clock_offset` |
| Both | 31 | Not finished: the history grows faster than the whole link |
| None, with the default `archive = "keep"` (run for longer) | 40 | Ready after 63 s |

**Why neither was kept.** Only both together help, and they only move the limit. The prototype of the skip also withholds requests from a replica that has become ready, or the leader, and from all replicas after a power loss.
A usable one needs a signal of readiness and a bound of f skipped replicas, and would have to pass the outage scenarios. The pause discards the blocks that a first transfer otherwise keeps.

**Not tried.** Pausing the banks' connections: with many banks, their socket buffers would absorb the load. Keeping discarded segments for a receiver: that is what the archive does.

**The alarm.** A peer's clock is compared with the time at which its heartbeat arrives, so a queue of over 5 s looks like an offset. Hiding the alarm during a transfer would also hide a wrong clock. A later change [fixed the alarm](late-heartbeats-raise-clock-alarm.md).

**With the default archive, on a full link.** Four replicas behind `tbf` at 20 Mbit/s each way, `month-end` for 100 s, and one state directory deleted after 10 s. One run each; every balance was right.

| Offered, transfers/s | Prefilled history | State verified after | Ready after | Longest commit gap |
|---|---|---|---|---|
| 2,000 | 60 MB | 51 s | 54 s | 0.11 s |
| 12,000 | 20 MB | 38 s | 81 s, then two relapses to `not_voting` and three view changes in 12 s | 0.14 s |
| 40,000, of which the link carries 26,000 to 30,000 | 20 MB | 101 s | Not measured | 2.1 s |
| The same | 60 MB | Not in 110 s | | 3.9 s |
| The same for 40 s, and the replica stays down | | | | 2.1 s |

In the third run the replica received 134 MB from the banks, 54 MB on one connection per peer and 35 MB on the other. So an overload leaves a transfer about a seventh of the link.

In two runs of 150 s the transfer finished too, but the blocks after it did not: overloaded, the replica stayed about 700 blocks behind and was never ready, and commits once paused for 7.9 s.
At 12,000 transfers/s it was ready after 77 s, and 4 s later fell back to `catching_up` and `not_voting` for the rest. Without any fault, that load changed the view ten times in 100 s.

The pauses do not need a transfer. The longest one in the 18 s after each fault, under the same overload:

| Replica 3 | Pauses, s |
|---|---|
| Keeps running | 0.2 in five runs |
| Restarts at once | 0.2, 0.2, 0.2, 0.4, 0.8 |
| Stays down | 0.2, 1.4, 2.9, 3.7, 4.3 |
| Restarts without its state | 0.2, 0.2, 0.8, 1.7, 2.7, 3.1, 3.5, 3.5, 3.8, 4.6 |

In the one log that was read, another follower was about 47 blocks behind when the quorum began to need it, and commits resumed when it had caught up.

**Tests.** An expected failure: `refill_without_archives_while_broadcasts_take_half_of_the_link`, which models the broadcasts as a slower link.
The control is `refill_without_archives_over_a_link_without_broadcasts`.
