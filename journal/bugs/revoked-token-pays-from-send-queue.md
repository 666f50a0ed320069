# The gateway sent a revoked token's write after the revocation

**Found by** an independent model testing this version's fixes.

**How it showed.** The replicas were down, a token posted a transfer and was revoked, and the transfer was paid when the replicas started.

**Cause.** Cancelling a request dropped its handler, but the SDK keeps a submission until its timeout.

**Fix.** A write whose handler is dropped, by a revocation or by its caller, watches its token for the lifetime of a request. A revocation makes the SDK give up all pending operations. One request holds many callers' operations, so the other tokens' pending calls time out once too. A batch per token was rejected, because it would cost throughput at all times.

**Test.** `send_no_waiting_write_of_a_revoked_token`.
