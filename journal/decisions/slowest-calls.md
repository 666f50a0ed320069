# Which calls make the p99 through restarts

## Problem

Through the restarts of `benchmarks/faults/restarts-32-s.csv` the p99 was 60 ms, as in the release, against a goal of 50 and a floor of 43.
Without faults it was 51. Nobody had looked at which calls were slow. The replicas also took 13.2 cores in that run, against 9.7 without faults.

## Method

A scratch build wrote the time of each proposal, vote, sync, commit and execution in all processes, and a script grouped those and the history by the phases of the schedule.
All figures are of `month-end` at 70,000/s with 20 ms round trips, on a guest with 32 EPYC vCPUs and one disk.

A p99 of 50 ms within 32 s allows the calls of 320 ms to be slower. That is the *budget* below.

## The slowest 1% at 76822d9a

Two runs with under 0.5 cores of steal had a p99 of 62.8 and 61.1 ms. The table is of the second.

| Phase | p50 | p90 | p99 | Share of the slowest 1% | Requests at all followers, per second |
|---|---|---|---|---|---|
| The first 0.5 s | 47.5 | 64.2 | 85.5 | 21% | 1,000 |
| No fault | 46.8 | 48.8 | 51.1 | 0 | 0 |
| A follower is down | 46.8 | 48.9 | 52.2 | 0 | 0 |
| 2 s from its start | 47.2 | 50.2 | 54.7 | 0 | 0 |
| 0.35 s around the leader's kill | 48.3 | 81.4 | 118.5 | 24% | 10,000 |
| It is down | 47.2 | 49.5 | 56.0 | 5% | 21,000 |
| 2 s from its start | 48.3 | 53.1 | 58.2 | 2% | 21,000 |
| 0.35 s around the next leader's stop | 48.1 | 68.9 | 86.1 | 19% | 45,000 |
| It is down | 47.3 | 49.7 | 53.9 | 1% | 81,000 |
| 2 s from its start | 49.3 | 56.8 | 65.6 | 24% | 78,000 |
| The last 5 s | 48.0 | 50.9 | 54.7 | 2% | 89,000 |

- **Copies after a leader change.** The backlog of a view change filled the new leader's window for an instant, which redirected banks for 30 to 60 s. They then sent
  every request to all replicas. That explains the CPU: without faults the replicas took 10.6 cores. A redirect now needs a lasting excess, and the followers get no copies.
- **The start of a load.** A bank that stepped from idle to a steady rate spent its allowance within a millisecond, and then stopped for one grant after another.
- **A replica that is down costs little.** Under 1% of the blocks took over 27 ms to commit. While one catches up, 1 to 12% did, and none with all files in memory.

| Variant, one run each | No fault: p50; p99 | Through restarts: p99 | Replicas' cores |
|---|---|---|---|
| Default | 46.8; 51.1 | 61.1 | 13.0 |
| `max_input_interval_us = 0` | 46.2; 50.2 | 62.5 | 14.8 |
| All files in memory, as a bound | 45.8; 49.3 | 55.2 | 13.2 |

## The start of a stream

Once a grant has covered a session's backlog, the growth of that backlog during the wait now counts as its recent rate. It is limited to what the bank's link is known to carry.
Demands stay as they were, because a grant that is asked in advance and left unused had caused the regression of `bulk`.

| Time for which calls wait or are slow | Before | After |
|---|---|---|
| One session at 1,000 calls/s, in a unit test | 440 ms | 20 ms |
| 1,800 new sessions in the simulator, whose links are unmeasured | 108 ms | 74 ms |

## Leader changes

Simulated with links of 20 Gbit/s, one seed. The figures are the milliseconds of calls that took over 50 ms. By counting delays the floors are about 45 and 35.

| Variant | Kill | Stop | Kept |
|---|---|---|---|
| As it is | 76 | 65 | |
| The SDK forgets its queueing delay at a leader change | 101 | 75 | No |
| A new leader's first uplink window is 6 MiB instead of 2 | 65 | 47 | No |

I expected the SDK's interval, which grows to half of the gap, to be pure loss. Without it the slowest calls took 20 to 30 ms longer, also at 1 Gbit/s.
Probably the large banks then send each call alone and exhaust their allowance; I did not confirm that. The larger window gained nothing at 1 Gbit/s,
and a leader with a thin uplink would queue three times as much ahead of its heartbeats.

Real followers suspected a killed leader 34 to 71 ms after its last proposal on a contended host, where the link explains 10. Linux frees a process's memory before it closes its sockets, which is the likely cause.

## Rejected by reasoning

| Option | Why |
|---|---|
| The leader signs its proposal before its sync, which saves 0.6 ms | No signature may leave before the voting record is durable |
| Fast votes without the leader's signature | f liars could then forge a fork against f honest supporters of a committed block |
| Followers store the leader's signature one append later | After a power loss of all, their reports could not be verified |
| Banks accept 3f replies of a tentative execution, which saves 10 ms | It needs undo in every table and index, and half as many replies again |
