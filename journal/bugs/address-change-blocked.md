# The runbook's change of address could not be completed

Found by an independent model tester of the operator's tools.

**How it showed.** The moved replica stayed in the handshake, and `can-stop --spare 1` then refused the restart of every other.

**Cause.** Only the lower index dials, and a running replica never read its peers' addresses again.

**Fix.** A replica rereads `replicas` from its file every second, and dials the new address after a failed attempt. It is not tied to SIGHUP, which would be one more step to forget. A wrong address costs only that connection, because the peer must prove its key.

**Tests.** `follow_a_moved_replica_without_restarting_the_others`.
