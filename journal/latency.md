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
| `ed25519-zebra` for batches without AVX-512 | 25 µs a signature against 35 to 40. Rejected: two libraries would have to agree on the validity of every signature. With IFMA one costs 24 µs, and a batch 130 µs plus 6 each |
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
