# Epochs

[`docs/epochs.md`](../../docs/epochs.md) describes the result. This entry records the choices.

| Choice | Why | Rejected |
|---|---|---|
| An epoch ends with a *seal* in the state, and later blocks of it are ordered but not executed | The engine needs no rule for stopping. It keeps certifying checkpoints, and any stable one is the proof | A last block in consensus, which adds cases to view change and pipelining |
| One ordering engine per epoch, inside `EpochStage` | Votes, lanes and timers never see two committees | An epoch in every structure of the engine |
| Epoch e starts at height and checkpoint number e × 10¹² | Stored states, certificates and WAL entries keep their order, and blocks after a seal collide with nothing. At 1,000 blocks/s an epoch lasts 31 years | An epoch in every comparison and file format |
| The first view is that of the seal | All replicas know it, whichever certificate they hold. It also keeps the number of view resets | The view of the certificate |
| A replica keeps its index for life | Data directories, MAC keys and configurations stay valid | A member id beside the index |
| A proof holds the approved change, and `Committee` links to its predecessor | The ledger and every verifier derive the next committee with one function. Forging a proof needs operator keys too | A members table in the state, and a separate chain type |
| A peer announces its epoch on the connection | Connections survive the change, and frames gain no byte | An epoch in each frame or in the hello |
| Addresses are in the proposal | Banks change no file | Addresses outside the ledger |
| A signer of the sealed checkpoint stores it before it leaves the epoch | The next engine cannot replay the old WAL, so a power loss of all replicas would lose the state | Keeping two WALs |
| A lost voting record stays fenced, unless its fence is below the seal's view | It may have signed in the next epoch before the loss | A fresh record in every epoch |

The simulator's `epochs` profile found two defects. A new engine trusted the wall clock, so a change during a clock step advanced block time by a day; it now continues
the filtered clock. And one lost announcement left a peer ignored until it reconnected; announcements are now repeated. Seeds 1,000 to 3,999 then passed. The mutation `execute-after-seal` fails 29 of 40 seeds; the fence rule and the wait for the sealed state have none yet.

## Measured

All seven replicas were replaced in turn, three of them after a kill, at 1,000 transfers/s on one busy machine with a debug build and 2,000 accounts.
No call was unanswered. The longest commit gap was 25 ms without injected delay, and 105 ms at a round trip of 20 ms. One run each.

## Not built

- Observers, which would let a new replica fetch a large state before it counts among the f faults.
- A trusting period for banks, and an alarm for two proofs of one epoch.
- Changes of the number of replicas, and view resets after a change, in the simulator. Process tests cover one of each.
