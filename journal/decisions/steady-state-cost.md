# Latency and CPU time without faults

## Problem

With certified commits, lanes and the single retry timer, `month-end` at 70,000/s and 20 ms round trips had a p50 of 57.1 to 57.4 ms
against release 0.1's 56.3 to 56.6. `uniform` was 2 ms slower. The floor is 50 ms plus two syncs.

## Method

The p50 of one build ranged from 55 to 104 ms with the other load on the host, so separate runs could not rank changes of 0.2 ms.
A scratch build switched every candidate on or off independently and at random each 400 ms, in all processes at once. A regression over 30 to 130 such
slots gives each change's own effect and its standard error (SE). Effects that take longer than a slot to settle are underestimated.

The same build stamped one request in 32 and its block at 20 points. A step of the quorum is taken at the replica that completes it.

## Where the time goes

Means in µs beyond the links' 50 ms, for requests between the 30th and 70th percentile, over all variants. Zen 5 guests.

| Step | One machine, mostly quiet | Beside builds on all cores | Separate 8-core machines |
|---|---|---|---|
| To the leader, and its verification | 248 | 1,050 | 2,884 |
| Wait for the next block | 1,182 | 1,289 | 1,130 |
| The proposal reaches the followers, who vote | 461 | 1,340 | 2,661 |
| Two waits for the WAL thread, two syncs, two releases | 1,328 | 5,453 | 2,383 |
| Two rounds of votes and their certificates | 497 | 2,429 | 2,270 |
| Execution, with its wake-up | 338 | 1,097 | 428 |
| The third reply | 541 | 1,386 | 1,865 |
| Sum | 4,595 | 14,044 | 13,621 |
| The rest of a call's p50, mostly the SDK's interval | 850 | 4,300 | 1,600 |

On a quiet machine no step dominates. On busy cores every wake-up costs 0.6 to 1.2 ms. Separate machines are limited by their virtual
network's packet rate: the machine of banks that received 60,000 replies/s got them 8 ms late at the median and 50 ms late at p99, which decides the p99 of all calls.

## The regression

| Suspect | Finding |
|---|---|
| Verifying the commit certificate | Verifying neither certificate gains 0.48 ms of p50 (SE 0.04), although each takes only 0.13 ms. I attribute the rest to the SDK's interval, which grows with any variation of latency |
| Broadcasting every 49th request | No such broadcasts: 0.26 ms of p50, 0.7 of p99 and 0.8 of 17 cores less. All sessions counted in step. Now every 256th, at a random phase |
| The pool's heap and map of queues | 7% of a follower's ordering thread, 0.2 cores in all. Unchanged |
| Heartbeats and the update of delays | Under 1% of that thread |

## Changes and rejected options

Effects on `month-end`, as p50 ms / p99 ms / cores.

| Change | Quiet (SE 0.04 / 0.2 / 0.06) | Busy cores (0.6 / 1.7 / 0.1) | Separate (0.2 / 2.4) | Kept |
|---|---|---|---|---|
| Verify votes before their quorum is complete |  | 0.0 / +1.0 / 0 | -0.3 / -1.4 | No: see below |
| A time slice of 0.3 ms for ordering, the WAL and execution | 0 / 0 / +0.1 | -2.5 / -2.5 / +0.3 | -0.5 / -2.2 | Yes |
| Delayed acknowledgements on busy bank connections |  | -0.7 / -2.9 / -0.1 | -0.2 / -0.5 | Yes |
| Blocks 0.6 ms further apart | +0.27 / +0.3 / -0.9 | | | No |
| Blocks 40% closer | | +0.6 / +0.5 / +0.1 | +0.2 / +1.4 | No |
| A quarter of the SDK's base interval | -0.22 / -1.0 / +1.1 | | | No |
| The SDK's shared threads read without an interval | -0.23 / -0.3 / +0.7 | | p99 +11 and +14 in two runs | No |
| Workers sleep without first yielding the core | -0.05 / +0.1 / -0.1 | +0.3 / -0.5 / -0.2 | | No |
| No sync of the history, as a bound on staggering it | -0.02 / -0.1 / 0 | | | Not built |

The same method on a quiet Zen 3 guest, which has no AVX-512:

| Change | `month-end` (SE 0.06 / 0.2 / 0.04) | `uniform` (0.16 / 0.7 / 0.06) | Kept |
|---|---|---|---|
| Verify votes before their quorum is complete | +0.08 / +0.2 / +0.6 | +1.06 / +2.0 / +0.4 | No |
| Do not verify the replica's own vote | -0.27 / -0.4 / -0.1 | -0.44 / -0.2 / 0 | Yes |
| Delayed acknowledgements | +0.06 / 0 / 0 | -0.47 / -2.1 / -0.2 | Yes |
| `ed25519-zebra` for single signatures too | +0.02 / 0 / 0 | +0.25 / +2.3 / +0.1 | No |
| Blocks 30% closer | +0.14 / 0 / +0.6 | +0.76 / +1.6 / +0.2 | No |
| Half the SDK's interval between requests | -0.04 / -0.6 / +0.7 | -0.54 / -2.5 / 0 | No: more packets, and untested under overload |
| The leader's bank threads read every 0.2 ms | +0.05 / +0.2 / -0.2 | -0.45 / -0.9 / -0.3 | No: untested without network delay |

**Votes.** The commit "Verify votes while their quorum is incomplete" verified on arrival the votes for statements that the replica had signed, and a later
commit removes that. It shortened each certificate's step by 0.06 to 0.2 ms, but the WAL's waits grew by about as much, and without AVX-512 single signatures cost more than a batch.
An own vote comes only from the WAL thread, so omitting its verification trusts no peer. It was measured with early verification on in half of the slots.

**Time slice.** Its gain is in a contended machine: beside builds and without network delay, the p50 fell by 4.9 of 18.6 ms (SE 0.8). With the whole network on 8 cores at 20,000/s
it changed by 0.0 ms (SE 0.5), and on 2 cores at 2,000/s by -1.4 (SE 1.4).

**Acknowledgements.** On a loopback connection with Poisson arrivals of 10, 39 and 100 messages/s, acknowledgements per message fell from 1 to 0.90, 0.65 and 0.51.
Clearing `TCP_QUICKACK` before every read gave 0.84, 0.58 and 0.50, for a system call per message. Only `uniform` gains beyond the error of the measurement.

## Result

Release 0.1 and this build alternated on a Zen 3 guest: `benchmarks/measure month-end:70000:15 uniform:70000:8 -- --rtt-ms 20`. Each cell is
p50 / p99 in ms, with the steal time in cores.

| | First | Second | Third | Cores |
|---|---|---|---|---|
| `month-end`, release | 64.4 / 96.8 (3.7) | 58.4 / 73.7 (0.5) | 56.5 / 66.6 (0.3) | 18.3 to 19.0 |
| `month-end`, now | 58.1 / 83.3 (1.3) | 56.5 / 66.0 (0) | 56.7 / 68.6 (0.1) | 18.2 to 19.0 |
| `uniform`, release | 72.5 / 134 (2.0) | 73.9 / 136 (0.5) | 72.2 / 121 (0.6) | 21.0 to 23.7 |
| `uniform`, now | 73.8 / 139 (0.5) | 63.1 / 109 (0.1) | 65.1 / 105 (0.1) | 22.4 to 23.3 |

The release's runs had more steal time, so these show no regression but no gain either. The aim of being clearly faster with less CPU time is missed.
On separate machines, single runs of an earlier build had 64 / 86 ms against the release's 64 / 88, and for `uniform` 79 / 227 against 82 / 312.

## Wrong guesses

- That `crossbeam`'s yields delay a worker on busy cores. Without them a second run was 2.0 ms slower (SE 1.4).
- That BBR's pacing makes the tail on separate machines. With CUBIC the p50 and p99 were 73 and 125 ms, against 74 and 134.
- That the leader sends 115,000 TCP segments/s. That counter also seems to include the virtual network's own connections. The leader received
  24,400 requests/s and sent only 2,800 replies/s, because banks name the replicas that answer first.
