# Timing the banks' features, and what it changed

`benchmarks/features --rtt-ms 20` on one 8-vCPU machine with all seven replicas. Every single operation took
one commit latency, 53 to 57 ms, through the SDK and the gateway. Three large cases stood out.

## `submit`: 245 round trips

One request in flight kept a file in order, and cost 17 s for a million rows.

| Option | Why not |
|---|---|
| Send batches concurrently if the accounts can cover all of them | Results no longer follow file order once another system spends from the same account |
| Each request requires the last row of the one before | Built first. In a corrected file that row was recorded by the earlier run, so a new row could overtake one that was throttled |
| The same, with a lower bound on the row's sequence number | Repeated files would be back to one request in flight |
| **Each request ends with a `Marker` under a fresh id, which the next requires** | Chosen. It costs one record per 4,094 rows, and one branch outside the executor's fast path |

| A million rows, three alternating runs | Before | After |
|---|---|---|
| First submission | 17.2 to 17.3 s | 5.1 to 5.3 s |
| Every row a duplicate | 21.3 to 22.4 s | 4.9 to 5.8 s |

The second row includes the cheaper charge for consecutive duplicates in the read budget, which was made at the
same time.

## Reading a million entries

`feed` read one page per round trip: 61 s. It now uses the SDK's reader, which has eight pages in flight and took
10.6 s. Pages of 4,000 instead of 1,000 entries then gave 3.4 to 3.7 s, and took a statement from 9.5 s to 3.7 to
4.0 s. More pages in flight would only have met the budget of 200 queries a second. Reading ahead while an export
formats was not built: a stalled consumer would hold seven copies of eight pages.

## 1,800 live feeds

All seven replicas send every page, an estimated 300,000 more messages a second at 70,000 transfers/s. That costs each
replica about 0.6 cores and the banks together 3.5 to 4.5.

| `month-end` at 70,000/s with feeds, 20 ms | SDK threads of `bench` | p50 ms | p99 ms |
|---|---|---|---|
| 8 s | 8 | 55.2 | 63.0 |
| 12 s | 8 | 56.9 | 81.9 |
| 12 s | 16 | 56.1 | 63.1 |
| 45 s with three restarts | 8 | 57.8 | 86.7 |
| The same, after removing a scan of 128 digests per reply and an allocation per page | 16 | 55.8 | 69.9 |

The first guess was the replicas' fan-out, and the plan was to let only 2f+1 replicas send, for 29% fewer
messages. It was dropped when the generator turned out to be the limit: its eight threads, each standing in for 225
banks, were 83% busy. Two short runs without feeds had a p50 of 53.9 and 54.4 ms, but a p99 of 114 and 127 ms for an unknown
reason, so they give no baseline for the tail. On a slower machine that was not enough; `decisions/live-feeds.md` continues.

## The gateway's added latency

`benchmarks/gateway`, three runs each; the difference between the gateway's and the SDK's p99.

| Set-up | Added at p99 |
|---|---|
| 32 vCPUs, otherwise idle | 0.14 to 0.25 ms |
| 8 vCPUs, half of them busy with the gateway and both generators; replicas elsewhere, on a disk | 2.9 to 8.6 ms |
| The same with the replicas' data in memory | 1.5 to 4.4 ms |
| The same with 3 worker threads instead of 8 | 1.2 to 2.5 ms |
| The same over one HTTP/2 connection | 3.9 to 6.7 ms |
| Control: the SDK against itself, four runs | 0.1 to 1.7 ms |

On the small machine, half of the gateway's time was in the kernel, and a fifth in waking and switching threads. One reply
completes a whole batch of transfers at once, so the tail probably follows the idle cores. Nothing was changed.

## The directory

BICs and settlement accounts were only in the genesis file. They are now a field of the bank's row and a flag
in the account's, set by governance. Entries that can be written only once would have been cacheable for ever, but a mistyped
BIC would be permanent. So they can change, a gateway caches them for 10 s, and a payment that no longer resolves is looked
up before it is rejected: otherwise resubmitting a settled payment could be answered "no such member".

## One model for the ledger's tests and the simulator

The history checker replays what clients saw, in 64 bytes per call, and has no block times, so it cannot decide
when a hold expires. The simulator knows every committed block. The ledger's test model therefore became the
`model` crate, and gained keys, approvals, currencies, the directory and statements. It does not model record
sizes, so the simulator runs a fault-free executor to learn which operations are throttled and where retention
starts; the model checks that executor's outcomes, and every replica's reply must equal them. A thousand seeds found
no difference, and caught both mutations that were planted in all replicas alike.

## The same model on real processes

Clients see no blocks, but a look-up returns the block time of a write, rejections included. So the settlement test
looks up each write, sorts all answers by sequence and replays them on the model. Its banks are admitted during the
run and never touch the transfer load's accounts, which lets the model skip those writes. A read has no block time;
it must match the model before or after one of the hold expiries between two writes. Reading the blocks from a replica's
disk would have been exact, but would trust a replica.

The traffic is the simulator's generator, moved to a shared module; four seeds kept their trace hashes. The first run
closed only 2 accounts, so the test now waits until the feeds have shown each kind of event instead of asserting on counts.

Five runs checked 5,588 to 7,139 answers each, in 22 to 25 s on 32 shared cores and 31 s on two, and found no difference.
The mutations `accept-any-consent` and `accept-two-pages` each failed three runs of three.

## Proof of possession

`AddKey` carries the new key's signature of the cluster id and the bank id. Execution verifies it, so one request
with 4,096 of them would have stalled every replica for as many verifications. Each is therefore charged to the read budget like a
query: 200 a second, and 100 in a burst. Keys that the operators admit need no proof, since 2f+1 of them approve each.
