# Latency at 70,000 transfers/s

## Problem

Without network delay, `month-end` had a p50 of 3.3 to 3.4 ms and a p99 of 7.7 ms, against goals of 3 and 7.
`uniform` with 20 ms round trips had a p99 of 94 ms against 80. The stage histograms put the largest part
of the first in three WAL syncs in a row: the leader's, the followers' prepare votes, and the commit votes.

Unless stated, figures are single runs of 5 to 8 s on a 32-vCPU Emerald Rapids guest.

## Changes

| Change | Load | Before, p50 / p99 ms | After |
|---|---|---|---|
| The proposal is unsigned and leaves before the leader's sync | `month-end`, no delay | 3.3 to 3.4 / 7.7 | 2.2 / 4.7; 2.4 / 5.4 over 40 s |
| The SDK waits for a batch only while it sees a queue | `month-end`, 20 ms | p99 59.6 | 53.4 / 56.4 |
| A standing queue lengthens the SDK's interval threefold | `month-end` at 700,000/s | 34 / 77 | 15 / 49 |
| | `uniform` at 500,000/s | 48 / 104 | 23 / 93 |
| `bench` replays a trace on several threads | 700,000 rows/s | p50 1,091 | p50 21 |
| | A burst of 100,000 | p99 112 | p99 68 |

The first row includes two smaller changes that were not measured alone: signatures are batched from seven
instead of five, and the vote log is searched from its newest entry.

**Why an unsigned proposal is safe.** The rule is that no *signature* leaves before its record is durable. The TLS
link already authenticates the leader, and a block counts only through 2f+1 prepare votes, each synced by its signer.
The leader's own vote follows its sync. A leader that loses power in between has signed nothing, and followers
vote once per slot whatever it proposes later. The cost is that two proposals alone are no longer evidence;
two prepare votes still are.

## Tried or rejected

| Option | Result |
|---|---|
| Blocks 0.5 ms apart instead of 1 ms | 2.3 / 5.3: no gain |
| Eight bank threads instead of six | 2.3 / 5.4: no gain |
| `ed25519-zebra` for batches without AVX-512 | 25 µs a signature against 35 to 40. Rejected at first, [adopted later](#signatures-without-avx-512): two libraries would have to agree on the validity of every signature. With IFMA one costs 24 µs, and a batch 130 µs plus 6 each |
| A fast path on seven matching prepare votes | Not built. It saves one delay only while all seven are up and equally fast, and changes the view-change rule |
| No huge pages in the allocator, or no purging | No difference beyond the noise in two alternating rounds on the Zen 5 guest below |

## A guest with slow wake-ups

The same build on a 32-vCPU Zen 5 guest had a p50 of 4.3 to 6.3 ms, and 3.1 ms at only 5,000/s.

| Measured there | Value |
|---|---|
| Round trip through a pipe between two idle threads | 71 µs |
| Wait for a core after a wake-up, by thread | 25 to 120 µs, at 50% load |
| Samples in the kernel's wake-up paths | 16 to 27% of each busy thread |
| One WAL sync while seven replicas share the device; alone | 0.42 to 0.65 ms; 0.18 ms |
| First touch of a huge page, which the host must back | About 4 ms |
| Steal time | 0 to 6 cores; the p50 was 4.3 ms at 0 and 13 ms at 6 |

A transfer passes 13 wake-ups and two syncs, each of which may wait for the one before it, and waits half a
block interval. That accounts for the 3.1 ms.

**The commit gap in a new ledger's first second.** Most first loads had one gap of 110 to 180 ms. I suspected the WAL's
files. The stage histograms showed one slow step of execution on every replica instead: the first block touches all
8,192 shards of the empty id index, which is 16 huge pages. They are now touched at start-up.

**Half a second at the first transfers after any start.** With 2 million accounts the first 3 s had a p99 of 473 to 561 ms
in six runs, and no long commit gap. I suspected the SDK's interval after the opening reads, but all banks were
delayed alike. A profile in steps of 140 ms showed every execution thread in page faults: its tables shared their pages with the
mirror, and the first blocks copied all 128 MB. The copy is now made before the replica is ready. The same stall probably
explains the p99 of seconds once seen at [20 million accounts](recovery-measurements.md).

Blocks 2 ms apart (p50 55.0 to 56.1 ms with 20 ms round trips) or four bank threads (55.1) did no better there than
the defaults (55.2 to 55.6), in three alternating runs each.

## Routing and batching, one change at a time

The commit "Add SDK variants for comparing routing and batching designs" selects each alternative at run time; the
next commit removes them. The Zen 5 guest, 1,800 banks, 200,000 accounts, 20 ms round trips, three alternating runs of
4 s on one cluster. Cores are those of the whole machine. Steal time was 0 to 3 cores, and decides a p50 by up to 3 ms.

| `month-end` at 70,000/s | p50 ms | p99 ms | Transfers per request | Cores |
|---|---|---|---|---|
| **To the leader, MACs, four repliers, adaptive interval** | 54.8, 57.8, 56.6 | 67, 68, 64 | 2.0 to 2.4 | 14.2 to 16.7 |
| Broadcast, seven verifications, seven replies | 56.7, 62.4, 61.0 | 67, 90, 95 | 2.3 to 2.9 | 20.6 to 22.2 |
| Followers verify signatures instead of MACs | 56.7, 57.2, 58.3 | 71, 68, 67 | 2.3 to 2.4 | 17.5 to 19.0 |
| Seven repliers | 55.2, 56.1, 56.7 | 66, 62, 63 | 2.1 to 2.3 | 16.7 to 17.4 |
| Three repliers | 55.7, 56.2, 56.2 | 70, 86, 64 | 2.2 | 15.1 to 16.3 |
| No interval between requests | 56.6, 57.6, 55.9 | 74, 75, 68 | 1.4 | 17.2 to 17.8 |
| An interval even without a queue | 58.8, 56.5, 55.9 | 69, 64, 62 | 2.5 to 2.7 | 14.1 to 16.5 |

| `uniform` at 300,000/s | p50 ms | p99 ms | Transfers per request | Cores |
|---|---|---|---|---|
| **Adaptive interval** | 82, 81, 80 | 219, 125, 117 | 3.7 to 4.0 | 23.7 to 24.5 |
| Without the gain for a standing queue | 89, 91, 90 | 135, 136, 137 | 3.0 to 3.2 | 25.0 to 25.6 |
| No interval | 126, 129, 122 | 205, 215, 194 | 1.9 to 2.0 | 25.9 to 26.2 |

With AVX-512, MACs save about three cores and no latency that these runs can show; routing to the leader saves three
more. Seven repliers tie with four on latency for one or two more cores. The interval matters only near saturation.
The p99 of 219 ms belongs to a run with one commit gap of 123 ms, whose cause I did not establish.

## Runs that the documentation leaves out

Before the tables were copied at start-up, with a steal time of 3.4 to 4.1 cores on the Zen 5 guest, the 240 s run with restarts had a p50 of
66 ms, a p99 of 109 and a p99.9 of 406. Without delay the p50 was 14 to 22 ms.

## Where the time goes without network delay

A scratch build stamped one request in 32 and every block at 18 points in all eight processes. A quorum step is taken at the fifth
replica. Zen 5 guest without steal, `month-end`; means in µs of the requests between the 30th and the 70th percentile.

| Step | 5,000/s | 70,000/s | 70,000/s with polling, a resident heap and 12 SDK threads |
|---|---|---|---|
| The SDK's interval and signature | 70 | 202 | 190 |
| To the leader's ordering thread, verified | 183 | 271 | 185 |
| Wait for the next block | 503 | 507 | 452 |
| The proposal reaches the followers | 182 | 320 | 165 |
| Two waits for the sync in progress | 377 | 417 | 427 |
| Two syncs | 696 | 797 | 785 |
| Two signatures and their release | 119 | 205 | 76 |
| Two rounds of votes | 243 | 360 | 130 |
| Verifying the prepare certificate | 141 | 158 | 118 |
| Execution, with its wake-up | 95 | 242 | 182 |
| The third reply | 153 | 318 | 315 |
| Sum | 2,769 | 3,807 | 3,034 |

**The limit is the shared disk's syncs.** A C program that only writes 8 kB directly and syncs takes 153 µs alone, and 452 to 517 µs as one of
seven; `O_DSYNC` changes nothing. The device therefore completes 15,500 syncs a second, and the replicas use about 12,000. Syncs, the waits for them
and the block interval that keeps their number down are 1.7 of the 3.0 ms. The rest is spread over ten steps of under 0.2 ms.

Separate runs on this host differ by more than any one change, so the scratch build switched variants every second within one run. Each figure is
of three to five such seconds; compare only within a column.

| Variant, p50 in ms | First run, no steal | Second run, steal 1.1 | Kept |
|---|---|---|---|
| No polling | 4.7 | 6.2 | |
| The ordering loop polls for 300 µs before it sleeps | 3.9 | 5.2 | Yes, while commits are fast |
| Also ignore the first millisecond of the SDK's congestion interval (included in the second run's first row) | | 4.8 | Yes |
| The WAL thread polls too | 3.8 | | No: another core for 0.1 ms |
| Blocks 0.4 ms apart; 0.5 and 0.35 ms with polling | 4.4 | 5.4, 5.3 | No: the waits for syncs grow |
| A block follows the previous one's prepare quorum; the leader's sync; a second vote | 4.4; 4.9; 4.8 | | No |
| Votes are not verified at all, as a bound on verifying them earlier | 4.0; the step itself is 0.14 shorter | | Not built |

**Page faults made the p99.** It was 15 to 30 ms in the first seconds of a load and 7 to 8 ms after 25 s, once the heap had stopped growing. Turning huge pages
off did not help. Faults of the seven replicas' ordering, WAL, bank and execution threads in the first 12 s:

| Heap | Faults | Resident MB |
|---|---|---|
| As before | 8,100 | 729 |
| **A thread touches 24 MB of free memory every 200 ms** | 3,173 | 770 |
| The allocator also never returns memory | 427 | 794 |

I shipped the last row first. It raised the peak at 3 GB from 1.3 to 1.4 GB to 1.5, and under overload to 2.16 GB against the bound of 2.03, so "Return freed memory
again" removed it.

The generator's eight SDK threads were 74% busy under `uniform`, and now number eleven. Requiring four or eight samples per window of the
pacer's standing delay changed nothing at 100,000/s (p99 98.6 and 96.9 against 98.3 ms).

## Signatures without AVX-512

On the Zen 3 guest, `uniform` kept the leader's six bank threads 94% busy. µs on a loaded Zen 5, with the first library's IFMA path disabled:

| | `commonware` | AWS-LC | `ed25519-zebra` 4 |
|---|---|---|---|
| Sign | 23 | 10 | 24 |
| Verify one | 57 | 46 | 48 |
| Verify 4; 32 | 235; 1,618 | | 147; 882 |

With IFMA, `commonware` verifies one in 17 µs and 32 in 293, so it stays there. Signing is deterministic, and AWS-LC was already linked for TLS. The earlier objection
to a second verifier is answered by ZIP-215 itself, by tests of both on points of small and mixed order, and by execution never verifying a batch.

Three alternating runs each on the Zen 3 guest, p50 and p99 in ms:

| Build | `month-end`, no delay | `uniform`, 20 ms |
|---|---|---|
| Before | 7.3 to 7.7, 16 to 21 | 64 to 68, 90 to 102 |
| Polling, pacer, heap, eleven SDK threads | 5.7 to 7.0, 16 to 19 | 65 to 70, 92 to 107 |
| Before, in a second sitting | 6.4 to 7.7, 15 to 20 | 63 to 66, 96 to 101 |
| Also both libraries and eight bank threads, measured only together | 4.5 to 4.8, 9.4 to 11.3 | 60.6 to 60.9, 79 to 84 |

## The pacer's tolerance

The pacer tripled any standing delay above 2.6 ms at 20 ms round trips, even one that batching cannot remove. It now tolerates 7.5 ms. On the Zen 3 guest `uniform` then had a p99 of
72.8 to 77.8 ms, against 79 to 84 in an earlier sitting without the SDK's read interval. Alternating only this change on the Zen 5 guest showed nothing: 84 to 97 against 84 to 94 ms.

## On a contended host

With a steal of 16 to 17, one pair of runs at 20 ms round trips gave p50 and p99 of 127 and 230 ms for the baseline commit and 84 and 200 for the current one. Of `bulk` at 1,000,000/s they saved
142,000 and 997,000/s.

On separate machines the p99 of `month-end` was 144 to 166 ms, against 129 to 138 on other nodes before these changes. The old build was not run on the same nodes. With the
same round trips injected on one machine, it had 118.5 ms and the new one 113.6.
