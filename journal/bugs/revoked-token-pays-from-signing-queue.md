# A revoked token's write was sent when a stalled HSM signed it

**Found by** an independent model testing this round's fixes.

**How it showed.** The HSM stalled, a token posted a transfer and was revoked. The signature arrived 1 s later, and the transfer was paid.

**Cause.** A batch that was abandoned or had timed out left its frames in the signing queue.

**Fix.** After a failed batch, the queue keeps only the requests that are still in flight.

**Test.** `send_no_abandoned_batch_when_its_signature_arrives`.
