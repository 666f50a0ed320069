# Fuzzing the ordering stage

## Problem

The four fuzz targets stopped at the decoders, and the simulator's liars send only what someone has thought of. Release builds check
overflow and abort on a panic, so one subtraction on a peer's field would let one faulty replica stop all others.

## Options

| Option | Verdict |
|---|---|
| Decode the input as messages for one `Consensus` | Not built. Random bytes have no valid signature or known digest, and the first invalid one mutes its sender |
| One replica, and the harness signs for all others | Not built. It would need the voting rules a second time to stay within f faults, and cannot check agreement |
| Derive `Arbitrary` for every message | Not built. It puts a test dependency in `protocol`, and still has no valid proofs |
| The whole simulator under the fuzzer | Not built. Ledger, state and SDK would take most of the time and of the coverage signal |
| **Ordering and WAL stages of a cluster, with a model of the state** | Chosen |

The faulty replicas run the honest code, so valid certificates exist. An input picks a recorded or newly built message, overwrites
bytes of its encoding with boundary values or known digests, and signs it again. So a new field is fuzzed without a change to the target.
Inputs also delay links, cut power, stop replicas and submit requests. Every round checks the invariants, agreement, and that no honest
key signs twice. At the end the faulty replicas fall silent and a request must commit.

## Can it fail?

| Planted fault | 100 seeded scenarios, 2 s | The corpus after 12 minutes on 3 cores |
|---|---|---|
| A vote's signer is not compared with its sender | Caught | |
| An echo's time is subtracted unchecked | Caught | |
| A fetch's index is unchecked | Caught | |
| The mutations `forget-last-vote`, `reply-before-commit` and `commit-without-certificate` | Caught | |
| The mutation `ignore-high-certificate` | Missed | Caught: different blocks executed |
| A quorum is 2f | Missed | Caught: conflicting certificates |

So the seeded test guards against panics, and forks need the guided search. That corpus reached 95.6% of the lines of `consensus` and
`ordering`. MACs and planned stops were the largest gaps, and were added. Clock steps, lost disks and the run-ahead bound are left to the simulator.

## Speed

Three cores run 20 to 35 scenarios per second. The guess that instrumented dependencies were the cause was mostly wrong: without
them the rate rose from about 23 to about 30. Half of the time is signatures. A switch that skips them under the fuzzer was rejected,
because it would put a way to accept any signature into the product's source.

## Result

No panic and no violation in 116,000 scenarios. They ran on several commits while the leader monitor, flow control and vote verification were
rewritten, and each run began by replaying the corpus of about 3,000 inputs.

## The decoders of format 4

One core each on a busy machine, with value profiles, on the code of c8a61019 and the first fixes after it.

| Target | Seconds | Inputs | Result |
|---|---|---|---|
| `operator_files` | 1,200 | 24.6 million | No failure |
| `transfer_files` | 1,200 | 114,000 | No failure |
| `ledger`, two runs | 2,700 | 248,000 | No failure. At 100 inputs a second, its coverage was still growing |
| `ordering` | 1,200 | 10,000 | No failure |
| `messages` | Under 240 | | A status with a repeated alarm key has two encodings. Nothing hashes or signs a status, so the target now only decodes it |
| `wal` | Under 240 | | The fuzzer learned a sector's checksum from the comparison and forged an empty sector, which damage cannot do. Without that tracing, 2.4 million inputs passed |

No target reaches the encrypted envelope of payment details, which has fixed offsets, or the pages of the id index, which are decoded only after their digest has matched.

At 4d3dd7c8, `messages` then passed 38 million inputs and `ledger` 188,000, in 1,000 s each.
