# A read had no answer although the cluster committed

**How it showed.** At a leader's kill, 5 reads among 30 million transfers ended as unknown.

**Causes.** Two ways to lose a read beside a write of the same submission, each reproduced against the session:

- Any closed connection marked all batches in flight as possibly repeated. A read beside a write that the caller itself repeats then looked reordered,
  although the batch had executed once.
- A direct request names only f+2 repliers, and two restarted replicas plus one fast one could form a quorum for a second execution before the first had one.

**Fix.** Such a batch is broadcast, and the session counts the first reply of each replica that has been connected since it was signed (`session/witnesses.rs`).
The session waits for f+1 of those while they can still arrive, which removes the second cause.

**Wrong guess.** The first version also took f+1 such replies as proof of the first execution, and skipped the check of the reads' sequences. But a replica that skips the first
execution by a state transfer stays connected, and with f faulty ones it made the SDK return a read from the second execution as `Ok`. The check is back, so the first cause remains:
it gives `ReorderedRead`, never a wrong value. A proof needs 2f+1 first replies, and a timer for when they do not come.

**Limit.** If one request executes twice, no connection closes, and the first replies of all other honest replicas are delayed, the same f+1 replicas still pass off the second
execution as a write that the caller repeated. The value is from within the call, but out of order with the submission's writes. [Later fixed](hidden-first-execution.md), with the first cause.

**Options rejected.** Returning the later value is linearizable for separate calls, but breaks the order within a submission. Sending the read as a request of its own
doubles the latency and lets other writes come between. A cache of replies at the replicas would also cover a bank that loses more than f connections, but not a
power loss, so `ReorderedRead` would remain either way.

**Not explained.** `bench` submits each read alone, so neither cause applies to it. Nine kills of the leader under `month-end` at 40,000/s, 1.7 million transfers, left no call
unanswered before the fix.

**Tests.** `crates/bank/client/src/session/tests/repeated_reads.rs`.
