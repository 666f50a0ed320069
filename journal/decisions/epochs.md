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
| A view reset keeps a seal, and executes its own block after it, with the seal's time | The next voters may have committed on that seal. So the reset is lossless only if f+1 of them have an intact record | Dropping the seal |
| After the trusting period of 14 days, the SDK needs 2f+1 voters to confirm its epoch | It raises the number of retired TLS keys that can deceive an idle bank from f+1 to 2f+1, and banks change no file | Requiring a published fingerprint, which stops every new or idle bank until a person acts |
| Two conflicting proofs raise an alarm and change nothing | Both are valid, so only the published fingerprint can decide | Following the longer chain, which the holder of leaked keys can extend |

The simulator's `epochs` profile found two defects. A new engine trusted the wall clock, so a change during a clock step advanced block time by a day; it now continues
the filtered clock. And one lost announcement left a peer ignored until it reconnected; announcements are now repeated. Seeds 1,000 to 3,999 then passed.

## Measured

All seven replicas were replaced in turn, three of them after a kill, at 1,000 transfers/s on one busy machine with a debug build and 2,000 accounts.
No call was unanswered. The longest commit gap was 25 ms without injected delay, and 105 ms at a round trip of 20 ms. One run each.

## Checked

The simulator's `membership` profile draws resizes, [observers](observers.md) and several epochs in a row, with a liar and power losses. Seeds 0 to 199 found one defect, in the harness.

Of the 28 mutations added to [`mutations/`](../../mutations), three survived at first and got new tests: `skip-handshake-on-entry`, `rank-without-epoch` and `leave-before-seal-is-stored`.
Removing the bound on joining voters changes nothing, because the bound on leaving voters implies it for up to three changes.

A later run of 19 of them found that `leave-before-seal-is-stored` survived again, because its one seed no longer had the needed timing; the test now runs 16.
The simulator's tests also missed `start-from-certificate` and `renew-record-per-epoch`, which now have directed ones. A first attempt at the latter restarted the peers to make them forget the replica's votes, and still missed it; dropping those votes works.
They still miss `trust-any-passed-fence` and `accept-proof-before-reset`, which only unit tests check.

An explicit-state model enumerates commits, fast commits that one replica sees, view changes, lost disks, proofs and a view reset. It assumes agreement within an epoch and a correct fence,
and a quorum signs a checkpoint in one step. It checks the design, not the code.

| Change | Faults | States without a violation |
|---|---|---|
| Replace one of 4 | One; two in turn; a liar that stays; one that leaves; a view reset | 165,590; 237,587; 2,209; 3,099; 1,342,303 |
| 4 to 7 | One; a liar; a view reset right after the loss | 552,082; 46,174; 61,816 |
| 7 to 10; 10 to 7 | A liar | 2,509,512; 2,798,694 |
| Two replacements in a row | A liar that stays; one that leaves | 1,443,591; 5,939,019 |

Five searches were stopped at 16 million states without a violation: 4 to 7 with a reset at any later time, and two replacements with a fault or with a reset, in two variants each.
The model finds a violation if a reset ignores fast votes, counts only the old voters or uses their f, if any passed fence or a fresh record is trusted, or if two of four are replaced.
It finds a deadlock if no fence is trusted. Comparing a fence with only the newest first view was not refuted within the state limit.

It also found a limit. After two replacements, one voter and the two retired replicas lose their disks and `epochs.json`, and reset the first epoch while the other three voters commit in the third.
Nothing on those machines shows the later epochs, so `view-reset approve` now asks the configured addresses for a later proof, and refuses if it gets one. It saves none, because a lossy reset may have to drop a proof whose state is lost.
A quorum that reaches nobody cannot be told from a true loss; that case is an expected failure, and erasing retired keys prevents it.

## Not built

- View resets during a change in the simulator's random profiles. Directed tests cover the lossless cases, and one process test a lossy reset after a seal.
