# Block time under wrong clocks, and the rules version

## The problem

Release 0.1 had one time per block. It had to increase, it decided which requests were valid, and it expired
holds, keys and ids. With libfaketime on seven real processes, five clocks a day ahead for 3 s left every later
request `invalid_expiry`; a restart did not help, and a genesis file from a fast clock did the same. All seven
showed `ready` with no alarm. Two followers 30 s fast refused every vote and `can-stop --spare 1` said yes.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| The SDK learns block time from refusals and signs against it | Block time then advances 1 µs per block for a day: read budgets never refill and no hold expires. Other clients would not learn it. The step still releases holds |
| Cap block time at twice the monotonic rate | A 10-minute step costs every hold 10 minutes, and a suspended network dates records wrongly for as long as it slept. It does not help a future genesis |
| Bound the step of block time by the step of calendar time in the headers, with no local state | A faulty leader alternates its calendar time by ±10 s and gains 10 s every two blocks |
| Voters adopt each committed timestamp as their own clock | The same ratchet: each block uses the 10 s of skew again |
| Voters use the median of the replicas' clocks | Two wrong clocks would keep voting, but one wrong honest clock and two liars then move everybody. Only the leader uses the median, where voters still check it |
| Each replica confirms steps alone, by duration | With three or four suspended machines neither group votes for the other's blocks until the delay ends, which the release survived. Hence confirmation by f+1 peers, and a lower bound that only q replicas can raise |
| **Two times per block, and a settled clock** (`docs/clocks.md`) | Chosen: 8 bytes per block and 17 per heartbeat |

The 15 minutes are a judgement: long enough for an alarm to be answered, short enough for dates after a suspension.

## Measured

Seven processes under libfaketime, one run each, on a busy machine. The time is that of one `transfer` command begun at the correction.

| Case | Release | Now |
|---|---|---|
| Five clocks +1 day for 3 s | No answer in 8 s | 0.46 s; the one-hour hold is open |
| All restart at +1 day, then corrected | No answer in 8 s | 0.10 s; the hold has expired, as after an outage |
| Genesis a day ahead | No answer in 8 s | 0.08 s |
| Two followers +30 s, `can-stop --spare 1` | Yes | No; both are `clock_skewed` |

## Siblings

- A governance proposal expired by block time, so every proposal would have been `proposal_expired` while that was ahead.
- If a bank's clock steps with the replicas', its writes are dated a day ahead. Seven hours later that date became its horizon,
  and all its writes were `too_old` for 17 hours. Such a segment now stays retained.
- Refusing writes from before genesis conflicts with a genesis in the future. Ignoring the floor until the clocks reach it
  would refuse the writes in flight at that moment, so the first request records a corrected time instead.
- That correction was at first permanent whenever it happened, so one backward step of a bank and a quorum removed the floor
  for good. After the first write it now lasts only while the calendar time precedes the genesis time.
- The voters' three quarters at first accumulated against the leader's half: after a day, one block could add six hours.
- The 15 minutes at first confirmed whatever the wall clock showed at their end, even a second step of 3 s.
- `ready` also held for a replica with a hung WAL disk, a hung state disk, or no proposals. One lag detector covers votes and execution.

## The rules version

Blocks beyond the last checkpoint are executed again after an upgrade, and must give the answers that banks already hold.
An activation height would need agreement among replicas that stopped at different heights. A version in each header needs
none: a voter accepts version 1 only in a block that a certificate covers. The released header starts with an epoch that is
always 0, so a first word of 2 marks the new layout and old digests stay valid.

## Reported blocks wait for the clocks

A view must keep a block with f supporters among q reports, and those [can all be faulty](../bugs/reported-chain-from-the-future.md).

| Option | Why not, or why |
|---|---|
| Refuse such a block by the clock | Failed [before](fast-commit.md#what-went-wrong): after a backward step it is refused for ever, although it may have committed |
| Shorter chains or steps | Only scales the 4 s. An idle leader's blocks are 100 ms apart, and a loaded one needs about 16 above its certificate |
| Execute it with a clamped time | Replicas that have committed it have used its own time |
| Only wait for the clocks | Each honest view would time out for up to 4 s, on top of two faulty leaders. That was the reason to give up, and it overlooked the leader's choice of reports |
| **Wait, and let the leader choose other reports** | Chosen. No message, signature or rule of the ledger changes |

**Why an honest leader does not wait.** A kept block is *attested* if f replicas other than the old leader support it. With that leader they are f+1, so an honest one has checked its time.
An unattested block therefore needs the old leader's report. If its time is false, that leader is faulty, the 2f+1 honest replicas report, and their reports alone make a start.
If only q replicas report, they are all honest, and the block is not ahead. A faulty new leader can insist on the chain, but then gets no votes and loses its view like any that withholds proposals.

**Why the wait ends** after a backward step of all clocks: the slew limit continues at three quarters of the monotonic rate, and a chain spans at most 4 s.
The limit stayed within 10 s of the *committed* time, which a certified block can exceed by a day. So it now also follows the certified block that has opened the view. Without that, `keep_reported_blocks_above_a_certified_one_after_the_clocks_have_stepped_back` fails.

**The model** has no times. A block from the future is its `forged_blocks=1`: one that the faulty leader signs and no honest replica accepts. Delaying a vote and choosing any q reports are among its executions, so no voting rule has changed.
With four replicas it finds no violation in 1,233,559 states, nor in 20,000 random executions with seven. With `remove=AdmissionVerifiesSignatures`, in which the leader keeps the old leader's report, it finds `NextViewBlocked`.

**Cost.** Under this attack the leader awaits one more report. With that one 150 ms late, commits stopped for 996, 843 and 1,036 ms, against 722, 483 and 748 ms, on a loaded machine.
A leader of release 0.4 keeps the chain, so upgraded followers replace it. The fix needs f+1 upgraded honest voters.
