# The SDK's window collapses while commits are slow

Found by an independent model tester of the core.

**Symptom.** With two followers down and syncs of 1 to 1.5 s on a third, commits went on, but 40 to 60% of the transfers of banks at 600 to 1,250/s
timed out, nearly all unsent.

**Cause.** The window was what had been answered within a constant 2.5 s. Once a commit took longer without any queue, the window shrank in every
round, down to one request.

**Fix.** The period is at least 1.5 times the latency of a request that was sent with at most one batch's bytes in flight. A minimum over a sliding
time would not do: under a lasting backlog it rises to the target, which then rises again.

**Options,** in the unit tests' model with a 10 s timeout and an earlier form of the fix. Calls answered of 3,000:

| Factor | Latency of 3 s | One request per 2 s | Per 2.6 s | Per 3 s |
|---|---|---|---|---|
| None | 500 | 750 | 500 | 250 |
| 1.1 to 1.5 | 3,000 | 750 | 400 | 150 |
| 2 | 3,000 | 500 | 400 | 150 |

**Cost.** A session cannot tell a slow commit from a bottleneck at which one batch takes over 2.5 s, such as broadcasts over 1 Mbit/s. It then keeps
two requests in flight, and more of them time out there: the last two columns.

**Rerun.** The tester's script, once each with its 20 s timeout: no unanswered call of 140,734 at 1.5 s (76,082 before), and none of 280,793 at 1 s
(116,737 before). At 1.5 s the p99 is 9.8 s, so some calls would still miss the default timeout of 10 s.

**A regression.** An independent model tester of the fix found that sessions on one saturated link take each other's queues for slow commits. With 20 sessions, 10 Mbit/s
and 20,000 calls/s for 40 s, which is three times the capacity:

| Version | Unknown outcomes | Saved |
|---|---|---|
| Before the fix, three runs | 26,000 to 32,000 | 283,000 to 287,000 |
| The fix | 123,000 | 257,000 |
| Sending only batches with twice the latency left, two runs. Not kept | 96,000 and 102,000 | 274,000 and 281,000 |
| A period of at most three eighths of the call timeout, two runs. Kept | 50,000 and 51,000 | 267,000 and 273,000 |

So part of that cost remains, and under the default timeout the bug stays open for commits of over 3.75 s. At 3 s the model loses about 4.6 s of calls
in 70 s; that case was written as a passing test, failed, and is an expected failure too.

**Tests.** `answer_every_call_while_each_commit_takes_seconds`, `admit_less_than_what_is_answered_in_half_of_the_call_timeout`, and the expected failure
`answer_every_call_within_the_default_timeout_while_each_commit_takes_4500_ms`.

## Announced syncs

A session cannot tell slow commits from a queue, but the replicas can. One whose syncs take 300 ms or more says so to all banks every second. The session takes the (f+1)-th longest, and counts three round trips and four syncs as no queue:
in its target, in its burst, and in the silence after which it stops sending. Both expected failures now pass, with a model whose replicas announce a quarter of the latency, and so does
`answer_every_call_of_busy_banks_when_syncs_start_to_take_over_a_second` with real replicas in the simulator. Commits that take seconds for another reason still follow the earlier rule.

Estimating the share from the spacing of answers was rejected: a fair queue serves a few small requests in one turn, which looks like an unlimited rate.

## Any other cause

A session now keeps the highest rate of its last 7.5 s for 1.5 times the latency of a request without a queue, if that is below half of the timeout. All sessions' earlier rates add up to what the cluster has carried, so this
builds no queue as a larger burst or target would. Both cases without an announcement pass unchanged. The 20 sessions on one saturated link were not run again; credit now limits them.
The simulator's test of slow syncs also passes if sessions ignore the announcements. They stay for a session that starts during slow syncs, which has no earlier rate.
