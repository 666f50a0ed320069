# A read had no answer although the cluster committed

**How it showed.** At a leader's kill, 5 reads among 30 million transfers ended as unknown.

**Causes.** Two ways to lose a read beside a write of the same submission, each reproduced against the session:

- Any closed connection marked all batches in flight as possibly repeated. A read beside a write that the caller itself repeats then looked reordered,
  although the batch had executed once.
- A direct request names only f+2 repliers, and two restarted replicas plus one fast one could form a quorum for a second execution before the first had one.

**Fix.** Such a batch is broadcast, and the session counts the first reply of each replica that has been connected since it was signed (`session/witnesses.rs`).
f+1 of those prove the first execution, and the session waits for them while they can still arrive.

**Options rejected.** Returning the later value is linearizable for separate calls, but breaks the order within a submission. Sending the read as a request of its own
doubles the latency and lets other writes come between. A cache of replies at the replicas would also cover a bank that loses more than f connections, but not a
power loss, so `ReorderedRead` would remain either way.

**Not explained.** `bench` submits each read alone, so neither cause applies to it. Nine kills of the leader under `month-end` at 40,000/s, 1.7 million transfers, left no call
unanswered before the fix.

**Tests.** `crates/bank/client/src/session/tests/repeated_reads.rs`.
