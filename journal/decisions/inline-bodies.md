# Digests in blocks against inline bodies

## Problem

A block names requests by digest, and a follower needs their bodies before it votes. Either the bank sends
each request to every replica, or it sends it to the leader, which sends it on ahead of the proposal. The first
costs messages and signature checks on every replica; the second costs the leader's uplink n − 1 times the
traffic. The SDK chose by size, inline up to 4 KiB, on an estimate alone.

## Measurements

The commit "Add switches for inline bodies, digests only and buffered WAL writes" forces either route for
all requests; a later commit removed it. Seven replicas and 1,800 banks.

**Loopback**, 32 vCPUs of a Xeon, 500,000 accounts, three alternating runs of 4 to 5 s:

| Load | Bodies | p50 ms | p99 ms |
|---|---|---|---|
| `month-end` 70,000/s | **Inline up to 4 KiB** | 2.0, 2.3, 2.3 | 4.7, 5.8, 5.9 |
| | Digests only | 2.9, 4.4, 4.4 | 7.5, 10.2, 11.4 |
| `bulk` 1,000,000/s | **Digests only** | 3.3, 4.4, 4.8 | 8.7, 10.0, 11.4 |
| | Inline | 3.3, 5.2, 5.1 | 8.8, 12.3, 19.6 |

**Separate machines**, 1 Gbit/s each, round trips of 10 to 70 ms (`decisions/separate-machines.md`), runs of 10 to 20 s:

| Load | Bodies | p50 ms | p99 ms | Leader's uplink, Mbit/s | A follower's cores | Banks' packets/s |
|---|---|---|---|---|---|---|
| `month-end` 70,000/s | **Inline up to 4 KiB** | 90 (one run of this build; 89 to 90 in two of the next) | 133 (134 to 136) | 435 | 1.1 | 218,000 |
| | Digests only | 94, 94, 96 | 141, 143, 141 | 126 to 135 | 1.7 to 1.8 | 444,000 to 459,000 |
| `bulk` 700,000/s | **Digests only** | 88, 88, 88 | 123, 118, 122 | 30 | 1.5 to 1.6 | 20,000 |
| | Inline | 666, 311 | 1,693, 831 | 915 to 998 | 1.6 to 1.8 | 19,000 to 32,000 |

Inline `bulk` needs 1.3 Gbit/s. It kept 95% of the rate only because direct requests timed out and were
broadcast, and the leader was replaced once.

## Choice

The split by size wins or ties in all four cases, so it stays and there is no switch.

A limit of 1 KiB took the leader's uplink from 400 to 338 Mbit/s and raised a follower's signature checks from
890 to 1,530 a second, with no change in latency beyond the noise (one run each). With 31 replicas it was
better in one run and far worse in another, in which a machine with 430 banks exceeded its packet rate. So the
limit does not depend on the replica count.

**Wrong guess: small requests are small.** A direct request of one transfer was 290 bytes, of which the
transfer was about 75 and the seven MACs 84. With 31 replicas the MACs alone are 372 bytes, to each of 30
followers. The leader now sends a follower only its own: at seven replicas its uplink fell from 493 to 520
Mbit/s (three runs) to 400 to 440 (five runs).
