# Request routing and authentication

## Problem

The first whole version sent every request to all seven replicas, each of which verified its signature
and replied. On an otherwise idle 32-vCPU EPYC (Zen 3, no AVX-512) it saturated the machine at 20,000 to
30,000 requests/s: about 900 µs of CPU per request. `month-end` at 70,000/s with 20 ms round trips held
only because the SDK batched more, at p50 86 ms and p99 113 ms against a floor of 52.

I blamed the fourteen TLS messages, as the estimate of the hardware limits suggested. That was half right. On this processor a
signature costs about 50 µs even in a batch, not the 7 µs measured with AVX-512 IFMA, so the seven
verifications were as expensive as the messages.

## Steps

`month-end` at 70,000/s, 20 ms round trips, 1,800 banks, one run of 8 to 60 s each on that machine.

| Step | p50 / p99 ms | What limited it |
|---|---|---|
| Broadcast, seven verifications, seven replies | 86 / 113 | All cores |
| Direct to the leader, three repliers; followers verify on the ordering thread; commit votes verified lazily | 217 / 429 | The followers' ordering thread, at about 13,000 requests/s |
| Verification moved to its own threads | 78 / 242 (a run with a noisy host) | The ordering thread's cost per block; 1.3 cores of verification per follower |
| The same, blocks 2.5 ms apart instead of 1 ms | 68 / 81 | Verification on the critical path, and 21 of 32 vCPUs busy |
| MACs instead of signatures on followers; a busy bank waits less; blocks 1.7 ms apart | 59 / 69, and 59 / 194 in another run | The leader's admission threads, at three quarters of four cores |

The second step is the instructive failure: it cut the messages from fourteen to four and made latency
two and a half times worse, because it moved verification from four threads to the one that cannot be
parallel. I then suspected overflow checks in the curve arithmetic; turning them off for dependencies
changed batch verification from 12.4 to 9.6 µs on a loaded Xeon, within its noise.

## Options

| Option | Verdict |
|---|---|
| Followers trust the leader's verification | No: a faulty leader could debit any account |
| Followers rely on the bank's own connection when the bytes match | Sound, but it needs the bank's copy, so the six extra messages stay |
| Only five of seven replicas verify each request | Sound, since every quorum holds an honest verifier, but it saves only two sevenths |
| **A MAC per replica, keyed over the bank's own connection, with the signature as the fall-back** | Chosen. It is the second option without the messages |

PBFT's MACs are known for one weakness: a faulty client can make them valid for some replicas only, and
force view changes. Here the leader verifies the signature, and a follower whose MAC fails verifies it
too, so an honest leader's block is always acceptable. With a faulty leader *and* bank, a block can be
certified that some honest followers cannot authenticate; they accept it on its certificate. A request
known only by its MAC is never proposed or forwarded.

What is given up: the signature stored in the WAL may be invalid, if the leader was faulty. The bank still
made the request. No promise rests on that signature.

The number of MACs is in the signed header. In my first sketch it was a trailing byte, which would have
let a bank give one digest two sizes and so make an honest leader's block look oversized.

I first named three repliers, reasoning that a crashed one closes its connection and so triggers the
fall-back at once. That ignored pauses: with exactly f+1, a stall of any one replier delays three sevenths
of all requests, and short runs showed a p99 of 116 to 194 ms with a commit gap under 60 ms. The SDK now
names a fourth. The periodic broadcasts of all banks also fell on the same moments, three seconds apart,
and are now spread out. Neither change was measured by itself on a quiet machine.

## Overload

At 1.5 million/s offered, `bulk` saved 209,000/s. The SDK signed queued requests again after a second,
and a duplicate cost execution about twenty times a fresh transfer. The SDK now has a congestion window
and waits four times longer for a request with no sign of loss; duplicates are read by runs.

On separate machines joined by a user-space tunnel that carries about 50,000 packets/s per machine, with
all 1,800 banks on one machine, 70,000/s collapsed to 43,000/s with a p50 of 1.9 s: direct requests timed
out and were broadcast, which tripled the packets. Falling back with the oldest request only, and
lengthening the interval with the age of unanswered requests, gave 46,000/s and 0.9 s. That is not a cure:
1,800 banks that each broadcast twice a second still exceed such a link. Both runs also had a bug of mine that the simulator found later: each fall-back
leaked the size of the MACs from the SDK's window. `decisions/separate-machines.md` has the later figures.

## Late repliers

`delay_each_bank_at_most_once_while_followers_withhold_replies` passed by its seed. Under `RepeatFetches`, two faulty repliers of four answered after 123 ms, below the retry timeout of 136 ms,
so the SDK kept naming them. It now names 2f+1 once a quorum comes over 50 ms after both the first reply and the usual latency. Of 20 seeds, four delayed a bank twice before, and one does now.
That one is not traced.
