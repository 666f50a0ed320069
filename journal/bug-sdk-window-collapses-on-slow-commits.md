# The SDK's window collapses while commits are slow

Session 4. Found by an independent model tester of the core.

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

**Test.** `answer_every_call_while_each_commit_takes_seconds`.
