# A read saw a later write of its submission, without any sign of a fault

**Found by** reading, and reproduced against the session.

**Cause.** A second execution and a write that the caller repeats give the same sequences, such as 807, 791, 807. The SDK took them for the caller's repeat unless it had
evidence of a second execution: a second signature, a closed connection or differing replies. Faulty replicas and late replies can withhold all of that.

**Fix.** The burden of proof is reversed. The order is always checked, and a write is exempt only if its sequence is at most one that f+1 replicas had confirmed, in the same view reset,
before the batch was signed (`session/read_order.rs`). That holds whatever replicas send or omit. The three kinds of evidence are deleted, so a closed connection no longer discards a right read.

**Cost.** A repeated write that is newer than the session's last answer cannot be told from its own. `execute_batch` sends the read again, and `execute_in_order` first reads the current sequence,
which takes one round trip for a call with both reads and writes. `submit_operations` returns `ReorderedRead` once.

| Rejected | Why |
|---|---|
| 2f+1 matching first replies, and a timer | No proof: a replica that is not ready, or has not yet registered the session, executes without replying |
| A fresh marker in each such request | One more record per call, and the marker can be throttled or `too_new` while the other writes execute |
| A read before every such request | It doubles their latency, and lets later requests of an ordered call overtake them |
| Replicas flag a digest that they have executed before | They forget it at a restart or a state transfer |

**Test.** `report_no_read_from_a_second_execution_without_evidence_of_the_first`.
