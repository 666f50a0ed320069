# Two silent replicas stopped a bank that could not reach two others

**Found by** an independent review of the changed tests. A regression of the fix for [uneven links](uneven-links-stop-commits.md).

**How it showed.** On real processes, with two replicas unreachable from the banks and two that kept their connections open and sent nothing, `bench` with 4,000 transfers/s for 10 s had not ended after 60 s. Release 0.4 answered every call.

**Cause.** A session awaited 2f+1 grants, or those of all connected replicas, and otherwise sent 4 KiB in 8 s. A replica that ignored a demand looked like one whose thin link made it wait.

**Fix.** A replica that makes a demand wait for 250 ms says so, with the existing Allowance message, unless the session already knows of its congestion. So lasting congestion costs no message.
A session waits 1.5 s for a replica that has neither responded nor reported congestion, and then no longer until it responds. The same run then answered every call, the slowest in 230 ms.

**Cost.** A replica of release 0.4 sends no such notice, so during an upgrade a session may stop awaiting its thin link, as sessions of 0.4 always did.

**What remains.** A faulty replica that claims a full link still slows a bank that is cut off from others. Only the latency of commits could tell it from an honest one, and 1,800 banks that probe with 4 KiB a second would send three times a link of 20 Mbit/s.
An empty demand as a probe was rejected, since it loses the position in the queue.

**Tests.** `send_large_batches_with_the_grants_of_three_replicas`, which was an expected failure, `await_replicas_that_ignore_demands_once_and_again_after_a_response` and `respond_to_every_waiting_demand_within_300_ms`.
`send_slowly_if_a_quorum_lacks_the_grant_of_a_connected_replica` keeps its limits, but its replica now responds to the demand, since a silent one is no longer awaited.
