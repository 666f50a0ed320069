# Independent check of the promises

Four models that wrote none of the product checked [the promises](../../docs/promises.md) from outside: the first on commit
0a1c071, the second on 0c7b6d6, which was meant to fix what the first found, the third on 9a65dbc, and the fourth on 10f9c24 and 9faccce. None saw a lost,
duplicated or reordered transfer or a wrong read. **The first three found violations of P5**; [the fourth](#fourth-and-fifth-rounds) found none.
This entry describes those commits, not later fixes.

"Separate machines" means the shipped binary on seven virtual machines with 8 cores, 1,800 banks on further machines, 2 million
accounts, 70,000 transfers/s and `--rtt-ms 20`. A user-space tunnel joins them, and their speeds differ. The first model
wrote its own history checker, which caught a deliberately altered history. The second ran it and `heronfield-testkit check` on every such history.

| | 0a1c071 | 0c7b6d6 |
|---|---|---|
| Separate machines: power loss of one, the leader, two and all; pause, partitions, packet loss, empty and old disk | 32.7 million transfers | 26.6 million; 27,157 calls never sent, 735 timed out |
| Separate machines: faults of the leader alone | 6.6 million | 48.3 million |
| Probes that a recovering replica answered | 0 of 98 | 0 of 60 |
| First commit after a total power loss, from the start of five replicas, which verify their state | 7.5 s | 5.6 s |
| Seven audits agree; records beyond the banks' writes, presumably charges for reads (not verified) | 34,999 | 20,009 |
| `chaos`, eleven runs of 330 s at 70,000/s | 254 million transfers, no violation; 361,990 calls never sent | Seeds from 846200: 254 million, no violation; 254,692 never sent |
| Simulator | 66,000 seeds from 731900000, none failed | 44,000 from 846200000, **one failed** |

## First round: a leader with a wrong clock

With its clock set back an hour, the leader refused banks with `invalid_expiry`, ordered only forwards and was not replaced in time.
Banks stalled for up to 7.1 s.

## Second round

**A deadlock.** `heronfield-testkit simulate --seed 846236954` has four replicas and no liar. After a total power loss, one
loads checkpoint 39 and skips the root of 41 during its replay (`CheckpointStage::apply_batch`). That is the newest stable
checkpoint, which `is_caught_up` requires it to match, so it never becomes ready. Another is fenced after a rollback. No
later certificate forms, and the two that are ready cannot change the view. The skipping and the readiness rule are the same in both commits.

**A leader that ignores banks can stay.** `benchmarks/faults/leader-ignoring-banks.csv` with `--banks 50 --accounts 200000 --rate 70000
--rtt-ms 20`, each seed on its own 8-core machine. The slowest call, with no view change and no unanswered call unless stated:

| Seed | No fault | The lie for 10 s | The lie for 90 s |
|---|---|---|---|
| 1 | 0.2 s | 1.1 s | 1.1 s |
| 2 | 0.3 s | 4.5 s | **19.6 s, and 269,869 calls never sent** |
| 3 | 0.4 s | 1.3 s | 8.9 s; replaced after 11.1 s |

Only the largest bank waited over 5 s, and the new rule needs 16 backlogged banks. `check` passes these runs, because that bank keeps getting late answers.

**The fix holds while the banks' links have capacity.** The first run had 1,650 banks on one of three machines, as in the first round. That
machine's tunnel dropped about 880,000 packets, so the faults were repeated with the banks on seven machines, which dropped at most two each.

| Fault of the leader, for 15 s | Banks on three machines | On seven |
|---|---|---|
| Clock -3600 s, three times | A bank stalls for 3.2, **11.7** and 2.7 s | Slowest call 1.1 s |
| Clock -30 s, -280 s, +3600 s | 4.9, **7.2** and **7.7** s | 1.1 s |
| Cut off from all banks, three times | Under 2, 3.3 and **10.8** s; replaced after 1.7 to 7.3 s | 1.7 s; replaced after 1.8 s |
| Cut off from the eight largest banks, for 20 s | Not replaced; slowest call 0.9 s | Not run |
| `check` | **207 violations** | None |

A leader whose clock is set back now serves for 10 s and is then replaced. The stalls began after that view change. Presumably
the SDK's broadcasts saturate the shared link, as [seen before](request-routing.md#overload), and the link may have contributed in the first round too.

The run with the other faults also used three machines. With a quorum present, banks stalled for up to 9.4 s after a partition healed and 7.2 s under
packet loss, both while that tunnel dropped packets. After each of its two losses of the quorum, **the new rule replaced two healthy leaders in a row**.

## Third round

On 9a65dbc, each run once. The separate machines had the banks on seven machines and the faults of the first table's first row, in a shorter schedule.

| Run | Result |
|---|---|
| Separate machines, 285 s | 19.9 million transfers; no violation in either checker; 15,208 calls never sent; seven audits agree; 0 of 60 probes answered during recovery |
| First commit after a total power loss, from the start of five replicas | 5.3 s |
| `chaos`, eleven runs, seeds from 957300 | 254 million transfers, no violation; 384,942 calls never sent; longest bank stall 2.7 s |
| Simulator, 174,000 seeds between 957300000 and 958317999 | **One failed.** Seed 846236954 now passes |
| Leader paused, cut off; two silent leaders | Commit gap 703, 686 and 693 ms |
| Leader slow, censoring | Replaced after 1.48 and 1.15 s |

**The bank stalls did not recur.** With a quorum, the longest was 1.5 s. Banks were answered within 0.9 s after the partition
without a quorum healed, and within 0.3 s while every replica lost 3% of its packets. The worst tunnel dropped 17,510 packets.

**The needless view changes recurred** after the total power loss, but not after the partition. The rule against a leader that orders only
forwarded requests replaced two healthy leaders, 4.4 and 5.7 s after commits resumed, with no commit gap over 0.4 s.

**Seed 958017623 violates P5.** One of four replicas has diverged, so a certificate needs a replica that has just restarted. That one
is ready and votes, but ordering has reached the run-ahead bound (`run_ahead_bytes` is 1), and no bank is answered for 5 s. After 1.6 s it signs checkpoint 15.
The two healthy replicas had computed the same root earlier, yet no certificate forms, presumably because their votes are no longer kept. It completes no
further checkpoint in the remaining 3.4 s, possibly because each segment holds only 16 records. Whether the stall ends, and whether 3f6ded3 contributes, is not established.
It was [diagnosed and fixed later](simulator.md#a-history-step-without-a-bound).

**Review of 3f6ded3 and 9a65dbc.** The first fixes the deadlock after a restart or a state transfer. From reading only, one path remains: a ready replica
skips the newest stable root, then `detect_loss` restarts its handshake, which requires that root or a later certificate.
`skip_roots_only_while_behind_and_reach_the_same_state` is as strict as before: it has the same blocks, `replier` and three assertions.
The second commit adds syncs, keeps the final one and lowers a rate limit, so durability is unchanged.

## Fourth and fifth rounds

Random runs are `chaos --banks 20 --accounts 200000 --rate 70000 --duration 330 --retention 1GB --rtt-ms 20`, each on its own 8-core machine.
On separate machines the replicas had 6 cores. Their 270 s covered power loss of one and of all with five returning, a paused leader, partitions with and without
a quorum, 3% packet loss, an empty and an old disk together, and a leader's clock an hour behind and ahead. On 9faccce the leader also lost power, and all lost it again during recovery.

| | 10f9c24 | 9faccce |
|---|---|---|
| Random runs | Six, three with `--feeds`: seeds 957300, 957302 and from 1068400 | Twelve, four with `--feeds`: seeds from 1179500 |
| Calls; signed messages; violations | 162 million; 41 million; none | 324 million; 80 million; none |
| Longest stall outside an outage; of one bank | 1.0 s; 1.0 s | 1.3 s; 1.4 s |
| Calls never sent; otherwise unanswered | 52,616; 0 | 317,668; 42,644, all in two runs |
| Simulator | 24,000 seeds from 1068400000, none failed | 105,000 from 1179500000, none failed; commits resumed within 3.8 s |
| Separate machines: calls; violations in either checker | 22.9 million; none | 22.8 million; none |
| Longest stall with a ready quorum; of one bank | 0.8 s; 1.1 s | 0.8 s; 2.3 s |
| First commit after a total power loss, from the start of five replicas | 4.3 s | 5.4 s, of which 5.0 s until the fifth was ready |
| Calls never sent | 0 | 153,918 |
| Probes that a recovering replica answered | 0 of 35 | 0 of 54 |
| Audits from genesis; needless view changes | Seven pass; none | Seven agree; none |

The [faulty leaders](measurements-of-formats-1-to-3.md#faulty-leaders) had six runs each, unless stated, with up to 22% steal. Every call was answered, without a violation.

| Leader | 10f9c24 | 9faccce |
|---|---|---|
| Slow: replaced after | 1.46 to 1.50 s in 18 runs, **2.52 to 2.63 s in six** | 1.45 to 1.49 s in all 30 |
| Censoring: replaced after | 1.09 to 1.13 s | 1.10 to 1.13 s |
| Paused: commit gap | Not run | 643 to 666 ms |
| Cut off: commit gap | Not run | 650 to 671 ms |
| Two silent ones: commit gap | Not run | 671 to 712 ms |
| Ignoring banks, and not replaced: slowest call | 1.01 to 1.23 s | 1.00 to 1.26 s |

**The slow leader.** Its 400 ms run from its own receipt of a request, so slow forwards took only 200 to 300 ms on average, against a threshold of 190 ms.
In the six misses, fewer than three followers found the first period slow. My first guess was the exemption for congestion, but the debug log pointed to the threshold.
869fb09 probes with the newest overdue request instead.

**Calls never sent** reached the load generator's call timeout of 20 s in the SDK's queue. The caller gets the documented `NotSent`, so no answer is wrong.
Every gap in the two largest banks' histories lay in a loss of the quorum that lasted 15 s or more, alone or in close succession with others. But the SDK adds to their number:
its window treats the outage's latency as congestion. After an outage of 15.5 s, the largest bank offered 19,400 calls/s and got 0, 627, 2,425, 8,917, 26,282 and 303,904
answers in successive seconds. That slow start is not fixed.

**A feed can lag far longer than an outage.** No feed had a gap. With seed 1179503, whose longest commit gap was 11.8 s, credits reached the feeds with a **p99 of 75 s**.
Nine further runs on 9faccce, none with a violation, show that thread priorities are not the cause. Three of them left 557,337 calls unsent in all.

| Feed p99 in s, by seed | 1179503 | 1179506 | 1068401 |
|---|---|---|---|
| The runs above | 75 | 27 | 26, on 10f9c24 |
| Repeated | 23 | 19 | 19 |
| All threads at one priority | 79 | 25 | 20 |
| At 35,000/s | 14 | 10 | 14 |

Presumably a catch-up, at eight pages of 4,000 entries per round of ordered queries, is barely faster than the largest bank's new records. That is not established, and not fixed.

**Review of c61e444**, from reading only. `lose_power_at_every_call_of_normal_operation` now waits for the two renames that have replaced the removal of an expired image.
It still loses power at every site that it observes, so it is as strict as before.

## Sixth round

On daad0f3, after the SDK's changes to feeds (9348e86) and to the pacer, no run had a violation, and none was repeated.

- **Twelve random runs**, with seeds 1179503, 1068401 and 1290600 to 1290609, the first four with `--feeds`: 323 million calls and 90 million signed messages.
  The longest stall outside an outage was 1.3 s, also for one bank.
- **Feed p99:** 13.7 s for seed 1179503 (before: 75 and 23 s), 9.4 s for 1068401 (26 and 19 s), and 19.5 and 9.7 s for the new seeds.
  The machines differ between rounds, and the 75 s run had 2.5 times the generator lag, so 23 s is the fairer baseline.
- **Calls never sent: 505,270**, and 27,538 otherwise unanswered, all in three runs with consecutive outages that spanned 16 to 21 s.
  Seed 1179503 had 413,334 unsent (before: 93,520 and 382,039), 1290600 had 77,473 and 1290603 had 14,463. The slow start after an outage remains.
- **Faulty leaders**, three runs each, with every call answered. Commit gap: paused 647 to 698 ms, cut off 644 to 651 ms, two silent ones 667 to 675 ms.
  Replaced after: slow 1.46 to 1.48 s, censoring 1.10 to 1.11 s.
- **Simulator:** 8,100 seeds from 1290600000, none failed; commits resumed within 3.3 s.

## Not covered up to the sixth round

- P3 and P7 on separate machines, where signed messages are not recorded. P6 was checked only by the simulator.
- Holds, groups, governance, statements and the gateway on real processes; the content of feeds; 60 GB of state; an outage of ten minutes.
- In the third round: wrong clocks on separate machines, and a leader that ignores banks.
- In the last three rounds: floods, and saturated links. In the sixth also separate machines, and the schedule of a leader that ignores banks.
- From reading the code of the earlier rounds only: a lying leader evades their new rule by filling one block per second.

## After the thread priorities were removed

On 32ae5bb, twelve more runs of 330 s (seeds 1401700 to 1401711, 323 million calls) had no violation, and twelve runs of the faulty leaders met their goals. The longest stall outside an
outage was 1.4 s, but one bank waited 4.2 s in seed 1401701, for an undetermined reason. Four runs with consecutive outages left 810,724 calls unsent and 385,210 otherwise unanswered, more than
in the round before. Seeds and machines differ, so a regression is neither shown nor excluded.

## Through the gateway and `submit`, with expiring ids

A checker that shares no code with the product recorded three more banks beside `chaos` with 1,800. They used two gateways, `submit`, `lookup`, `receipt` and `statement`, with
about 5 s of retention. They resent unchanged, re-dated and conflicting payments, and lost their processes and id indexes. Replicas had kills, power losses, partitions,
wiped disks, clock steps, lies and 25 s without a quorum. Every answer was compared with the final statements and seven audits.

| Version | Runs | Result |
|---|---|---|
| 0.1 | 50 s | 525 ids paid more than once |
| f28e14b, before the lanes | Five, 5.9 million calls | No wrong answer. Single banks waited up to 16.5 s, at load averages up to 305 on 32 cores |
| 3f50b0e | Four, 5.5 million calls | No wrong answer |
| c2663c9 | Four, 5.5 million calls | No wrong answer. With at most f faults, the longest commit gap was 1.2 s and the longest wait of a bank 3.2 s |

`chaos` at 70,000/s on 4154618 had no violation in 13.5 million calls.

A directed test found one double payment: a re-dated write that the id index has answered as a duplicate is still applied when it is then sent through the SDK alone.
That remains, and P8 now says so. The review also narrowed three other sentences, on clocks and on the index's seven days.

Not covered: P4, P6, holds, groups, governance, keys, backups, view reset, export, floods and upgrades. P3 and P7 rest on the project's checker. The outage exceeds the retention, so
30 to 57% of the accounts had an unknown outcome and their balances were not replayed.

**One replaced test is weaker.** `keep_the_leader_while_its_followers_vote_slowly` delayed only prepares, by 450 ms. That now causes two view changes, because heartbeats do not show
the delay. The review accepted slow syncs in its place, since no link delays one kind of message, and kept the old fault under a limit on latency.

## With fast commit

Nine runs of the same checker on 189842d, with 1,800 banks, 20 ms round trips and liars that fork, understate and select their reports: 13.0 million calls and 84 million
signed messages, with fast votes in every run. No answer was wrong, no honest replica signed conflicting messages, and the longest commit gap with at most f faults was 1.4 s.

**Three runs failed the limit of 5 s on a bank's wait** (seeds 9101, 9102, 9105), with ten waits of 5.0 to 5.5 s. Each followed a power loss of all seven replicas, at load averages
up to 186. Run alone, the first two seeds had 2.6 and 2.2 s. The SDK's 3 s probe was my first suspect. But in a traced run, 102 of the 103 banks that reached it still had at most two
connections: they were waiting for TLS handshakes, 12,600 of them on one saturated machine. Under such load, two alternating pairs of runs had longest waits of 9.0 and 4.9 s on 5d0bfcc, before fast commit and the present flow control, and 4.1 and 5.2 s on this commit.

Not covered: P4, P6, holds, groups, governance, backups, view reset, floods, separate machines, 70,000/s and 60 GB.

## Format 4

A checker that shares no code with the product replayed the answers of gateways and commands on its own model, which it took from the docs: transfers, holds, groups, offers, returns, the queue, key roles,
delegates and day statements. Replicas were killed, paused, cut off, wiped, rolled back, replaced, reset and upgraded, and beside `chaos` they lied and lost power. It also upgraded a loaded, killed network of each release
by the changelog's steps. A run has 15,000 to 65,000 writes per network and a retention of 4 s, at load averages of 250 to 1,060 on 32 cores. Each of 50 corruptions of a record is caught.

No run lost, repeated or reordered a transfer, and no upgrade paid a row again. On c8a61019 it found:

| Finding | Why it had been hard to see | Outcome |
|---|---|---|
| A repeat of a queued transfer that had ended was `queued` | Only if the read of its state, which follows the repeat, timed out | Fixed |
| A rejected payment became `unknown_payment` for its payer | Only after its record had expired | Fixed |
| `csv.md` refused "stray quotes", but `a"b` was paid | | The page now names the refused quotes |
| No page said that a suspension stops a funder | | `controls.md` does |

**P4 is now checked by replies.** A second client of the protocol sends each replica signed reads. One that starts without peers must refuse all of them, and each single reply must equal the model.
The first attempt dated the end of a recovery by the metric `phase`, and failed wrongly: it is published later than the first reply. The log dates it exactly.

**Wrong guesses of the checker.** Its first schedule stopped commits for good, because a replica that has equivocated afterwards counts as having lost its voting record, which made three faults.
Its model expected a block to settle what that block's own offset had unblocked; that takes the next block.

**One wait exceeded 5 s:** 5.7 s from the start of the processes after a view reset with three empty disks, at a load average of about 1,000. The fifth replica had its state after 5.4 s.
Six more resets at 500 to 600 took 0.6 to 2.4 s, so the load is the likely cause. The limit was not changed.

Not covered: ISO 20022 beyond a resubmitted pacs.009, midnight, resizing, floods, thin links, clock steps, and the brief's size and rate.
