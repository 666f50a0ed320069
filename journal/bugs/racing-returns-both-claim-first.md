# Two simultaneous returns both claimed to be the first

**Found by** an independent model's run of the record check.

**How it showed.** Two calls through one gateway, 0.5 ms apart, got the same return with `is_repeat: false`. The money moved once. A script showed it for about 1 of 1,000 payments, and for 3 of 900 with release 0.4.

**Cause.** `send_return` derives the id from the payment and takes `created_at` from the clock, so two calls that read one time sent the same write. The ledger must answer that like a retransmission.
Recalls and their refusals had the same mistake. An acceptance, a rejection and a cancellation have a random or a caller's id, and report no `is_repeat`.

**Fix.** Each such write has a nonce of 64 bits in the fingerprints of its terms digest. Fingerprints are no terms, and rules 4 already answer a write that differs in them with `Repeat`.
A write without a message id gets the digest 0, which the SDK and the derivation of a notice's id treat as no digest.

**Rejected.**

- Strictly increasing dates cover one process, but not two.
- A random offset in `created_at` has too few bits, and a large one makes the write `too_old` or `too_new`.
- A read before the write in the same request shows whether that request has executed it. After a lost reply the request runs again, and the only caller would be told `is_repeat: true`.
- A random attempt number changes the id, which release 0.4 could not find.

**Cost.** 13 more bytes in a return or notice with a message id, and 22 without.

**Not covered.** A write of release 0.4 has no digest, and digests are compared only if both writes have one.

**Test.** `report_a_repeat_to_a_second_call_that_has_read_the_same_time`.
