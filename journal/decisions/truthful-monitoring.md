# The status page and the alerts around an outage

Measured in Chromium with 500 transfers/s offered, on a busy machine.

| Event | Version 0.1.0 | Now |
|---|---|---|
| p99 after about 26 s without a quorum | 8.1 s | 32 s with buckets a factor of 1.41 apart, so they are now 1.19 apart |
| Rate after that outage | 63,006/s | A gap, then about 600/s |
| Rate after a restart of 10 s | 6,477/s, joined across the gap | A gap, then about 600/s |
| The page's replica is paused | Seven green rows | Grey, `unknown` |

More buckets were not enough for latency. The SDK signs a waiting batch again under a new digest, and the sampler forgot
a request after 10 to 20 s. A sample is now keyed by session and payload, for one hash of 64 bytes per request.
Time in the bank's own queue stays invisible to a replica.

Readiness does not identify catch-up, because a resumed replica reports ready until it learns that it is behind. The page
compares its height with the one that f+1 replicas reported half a second earlier. That was the first version, and it
still plotted 73,000/s after a lost quorum: those commits are real, but consist of the backlog and about four retries of it. The
rate is now also omitted for 3.5 s after a stall.

`changes(x[1m]) == 0` holds for a window with one sample, so two alerts fired on the first scrape at every interval.
A longer window delays the alert for everyone, and a minimum sample count on a short one makes it flap at 60 s. The rules now
compare two samples that are certainly distinct. Running all rules at five intervals also showed that one scrape without a quorum
paged at 45 and 60 s, that 20 view changes in 100 s went unnoticed from 30 s, that syncs of 18 ms counted as over 20 ms,
and that a crash loop raised nothing.

## 0.4.0: evidence in place of cases

**Readiness** was the absence of listed faults, so every unlisted outage was `ready`: three lost disks, and a ring of partitions in which
each replica reaches 2f peers. It now also needs the height to have risen within 5 s while the replica took part; the listed phases only
name causes. One second was rejected, because every change of leader would end the readiness of all replicas. Only the published status
changes. Heartbeats and votes do not depend on it, or no first block could commit. systemd gets `READY=1` in `no_commits` too, because a
serial restart that repairs an outage would otherwise wait at its first replica.

**Latency** showed a p50 of 7 ms after an outage. Banks queue their calls meanwhile, so the few stalled requests are outnumbered within a
second. The sampler also ended at the replica's own reply, and a direct request names only the fastest repliers, so even a leader could
see mostly retries. It now runs on the leader's ordering thread, from arrival to execution. Each replica also reports what a steady caller
would have waited for gaps in the commits, and every page shows the larger figure, with the median over replicas for the second.
Options rejected by reasoning: block timestamps (pipelined proposals continue into a stall, and a fast clock invents one), gaps alone (they miss
the queue of an overload), and an age sent by the SDK (calls that time out unsent never arrive). The cost on the ordering thread, one hash and two
look-ups per request, was not measured.

**Duplicate keys.** Counting replaced connections or comparing addresses would raise the alarm for a flapping link, a moved replica or NAT.
Each process now sends a random id in its hello, and the alarm needs an id to return after another. The peers do not choose between the two
processes, because either may be the thief's.
