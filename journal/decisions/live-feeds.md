# The cost of 1,800 live feeds

## Problem

With `bench --feeds`, the `month-end` load had a p50 of 112 ms and a p99 of 265 ms on 32 vCPUs of a Zen 5 with a contended host. Credits in
`month-end` are spread widely, so even the smallest bank gets about 20 a second. By calculation that is 45,000 pages a second.
Seven replicas sent each one: over 300,000 TLS messages, more than twice as many as the transfers need.

All figures below are single runs of 8 s of `month-end` at 70,000/s with 20 ms round trips on that machine. Steal is in cores.
Three consecutive runs of one build had a p50 of 67.9, 64.1 and 62.6 ms, so only large differences mean anything.

## Steps

| Build | With feeds: p50, p99 ms (steal) | Adjacent run without | Credit in the feed: p50, p99 ms |
|---|---|---|---|
| Seven replicas send each page | 63.5, 93.0 (0.0) | | 66.3, 95.2 |
| f+1 active replicas, one timer per feed, a polling reader in `bench` | 57.2, 70.3 (0.0) | 54.9, 64.1 | 61.0, 78.2 |
| Obsolete copies are not hashed | 62.6, 90.5 (0.0) | 56.1, 70.2 | 68.1, 99.5 |
| Pages are cut on their own thread; includes unrelated changes to the runtime | 58.9, 75.5 (0.1) | 55.5, 63.0 | 64.5, 85.4 |
| The last build | 62.7, 84.5 (0.2); over 25 s 59.6, 74.6 (0.0) | 55.8, 66.0 | 69.6, 96.9; 65.4, 85.8 |
| Contended host: the first build | 126, 242 (4.4) | | 127, 225 |
| Contended host: the third build | 90.6, 152 (4.7) | 59.2, 81.2 (2.4) | 101, 180 |

Shortly before the last build, 45 s with three restarts gave 65.1 and 104.7 ms at a steal of 0.2. **The goal of 57 and 70 ms is still missed.**

The first step took the generator from 8.5 to 6.2 cores and the replicas' bank threads from 7.2 to 5.5, although the
banks then sent 30% more requests. Its three parts were not measured apart. The second addressed 7% of the SDK's profile, which is
below the noise. The third took a follower's mean execution step from 0.75 to 0.51 ms, against 0.44 to 0.46 without feeds.

The remaining profile is flat: wake-ups, TCP and cache misses for three messages per page. Within a replica a request takes 1.4 to
2.8 ms longer with feeds. The SDK's pacer probably multiplies that, because it answers any queueing with longer intervals.

## Options

| Option | Verdict |
|---|---|
| **f+1 replicas send immediately; the others send the same pages in batches** | Chosen. Correctness does not depend on the selection, and a new subscription flushes the batches, so a failover normally reads no history |
| The others send only their position | Not built. After a crash, 770 banks would each read their gap from the part of the history that has no index yet |
| One replica sends the page with the MACs of f others | Not built. It is the only way below f+1 messages per page, and the next thing to try. It needs a new exchange between replicas, and half a round trip more |
| 2f+1 active replicas | Kept as `spare_feed_replica_count = 2`, with which faulty replicas cannot delay a page. The generator and the bank threads each used about 0.7 cores more |
| End pages on a common tick of 10 ms; or 9 ms after their first entry | No gain: p50 60.4 and 59.1 against 59.1 ms, with 8 SDK threads. Credits arrived 5 ms later. Most banks get an entry only every 50 ms |
| Keep the leader out of the active set | No visible gain, at a steal of 1.7 |
| The SDK's threads read their sockets at most every 0.3 or 0.7 ms | p50 59.1 to 59.5 and p99 72.6 to 75.5 ms in three runs, against 60.0 and 78.5 in one, and 1.0 to 1.6 cores less in the generator. Not adopted with these steps: it delays every reply, and helps only a thread that serves many banks |

## Detecting a late replica

The first rule compared replicas on the last page of each batch, which all send immediately. An active replica that simply behaves
as a standby passes that test for ever, and delays every other page by up to a second. The SDK now sums how long
pages waited for each active replica, and compares the mean with the lag of a standby's last page. Both are measured from a
page's first copy, so the rule also finds the nearest replicas of a wide-area network. A list of the last f replaced replicas let two
faulty ones push each other off it. Instead, each replaced replica keeps its mean lag as a penalty for a minute.

One overloaded run, before pages had their own thread, replaced 4,301 replicas in 7 s. The other counted runs replaced at most 3.

With one follower lying and then one paused (50 banks, 2,000/s for 25 s, a machine busy with tests), credits had a p50, p99 and p99.9
of 108, 268 and 675 ms, against 100, 189 and 299 ms for the senders' replies.

## Wake-ups and priorities

With feeds, a thread waited 65 to 350 µs for a core after each wake-up, although a third of the machine was idle. Variants were switched every second within three runs of 30 s, at
a steal of 0.1 to 0.4. p50 in ms; compare only within a column.

| Variant | 16 SDK threads | 16, blocks 2 ms apart | 11 SDK threads |
|---|---|---|---|
| As above | 60.3 | | |
| **The SDK reads at most every 0.4 to 0.6 ms** (in all later rows) | 59.4 | 59.3 | 57.1 |
| The leader's bank threads too | 59.7 | | |
| `SCHED_BATCH` for bank threads; a slice of 0.2 ms for ordering, WAL and execution | | 59.3; 59.3 | |
| **Niceness 5 for the replicas' other threads** | | | 56.6 |
| For the generator's SDK threads too | | 58.2 | 56.3 |
| Blocks 2.5 ms apart | 58.9 | | 56.7 |

The interval applies only to a thread with 32 or more banks. The niceness went to the bank, feed and index threads. Minutes later, 60 s with restarts gave 67.0 and 111 ms at a steal of 1.9.

**The niceness was a wrong guess**, made from the median alone. Alternating it for the bank threads of one cluster, in runs of 5 s, left the p50 equal and raised the p99:
90 to 107 against 78 to 100 ms for `uniform`, and 107 to 149 against 88 to 110 with feeds. "Run the bank, feed and index threads at normal priority again" removed it.
Most figures in `measurements-of-formats-1-to-3.md` were taken with it.
