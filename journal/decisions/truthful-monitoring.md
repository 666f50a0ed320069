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
