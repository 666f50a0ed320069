# Why some banks waited 5.5 s after a silent outage

## Problem

In [random chaos](chaos-testing.md) with seed 1001, ten banks got their first answer 2.7 to 5.5 s after the quorum
was back. The suspect was the SDK, which waits four timeouts before it signs a broadcast again. That guess was wrong:
a closed connection already cancels the factor.

## Cause

1. **The handshake.** A silent link is closed after 1 s and redialled. If TCP connects but the hello gets no answer, as
   behind a proxy or the harness's `isolate`, the dialer waited 3 s, and then up to 0.8 s of back-off.
2. **Lost replies.** Meanwhile the cluster could execute the bank's requests, and a replica replies only once. The SDK signed
   them again after twice the measured latency, which after an earlier outage is up to 8 s.

Single outages of 1.5 to 7 s reproduced only 3 s. `benchmarks/faults/silent-outages.csv` cuts off six replicas for
3.7 s and, about a second later, for 1.5 s, and broke the promise in both runs.

## Changes

Each figure is the longest stall of a bank in one run of `chaos --banks 20 --accounts 200000 --rate 70000 --retention 1GB
--rtt-ms 20` on an 8-core virtual machine.

| Version | Single outages, s | `silent-outages.csv`, s |
|---|---|---|
| Before | 2.9, 2.9, 3.0 | 5.7, 6.3 |
| SDK only: sign again 300 ms after a reconnect, if fewer than q replicas stayed connected | 3.0, 3.2, 3.4 | |
| Dialer only: 1 s for each step of a handshake, and no back-off after a timeout | 1.2, 1.2, 1.5 | 1.2, 1.4 |
| Both | 1.3, 1.5, 1.6 | 1.1 to 1.5 in six runs |

So the dialer is the fix, and these runs show no gain from the SDK's change. It stays for the case in its unit test, a bank
that reconnects after its requests have executed while its measured latency is high. Two faulty replicas cannot trigger it, and
neither can a cluster that is only slow, because both leave q connections open.

| Option | Verdict |
|---|---|
| Sign again every second | Not built: under overload it executes queued requests twice, which [once](request-routing.md#overload) cut the throughput to 209,000/s |
| Keep replies for a bank that reconnects | Not built: memory for every bank, to save one round trip |
| The listener serves its newest handshake first | Added, not measured. With a 1 s limit and a longer queue, the oldest entry is always about to time out |

## Checks

Five random runs of 330 s with seed 1001 had no violation and no unanswered call, and a bank's longest stall was 1.1 to
1.2 s. Five other seeds gave 1.0 to 2.0 s, also with neither, and 4,000 simulator seeds passed.
The checker's limit for one bank is now 5 s instead of 10 s.

Overload, 50 banks for 15 s, in alternating runs. No run changed the view. The last column includes all
[changes for floods](floods.md#large-requests-again), and was measured on other machines.

| Offered/s | Thousands saved/s, before | With these and the first two changes for floods | Before, and with all changes |
|---|---|---|---|
| `month-end`, 1.2 million; 1.4 in the last column | 245, 302, 398 | 315, 320, 349 | 390 to 485, and 421 to 524 |
| `bulk`, 2.4 million; 3.2 in the last column | 784, 791, 819 | 790, 815 | 738 to 914, and 711 to 779 |
