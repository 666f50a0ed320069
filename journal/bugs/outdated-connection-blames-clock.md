# A write on a connection from before a pause got a 504 that blamed the clock

**Found by.** A tester of [the fix for pauses](full-tcp-window-hides-cancellation.md), on real processes.

**How it showed.** After a pause of 30 s, such a write failed at once with "no matching replies within 10s" and "check this machine's clock". So did the first write on an unused connection that was opened earlier.

**Cause.** The gateway sent a write that it had itself dated as expired, and reported the replicas' refusal.

**Fix.** The SDK sends no call whose bounded validity has ended, and reports `NotSent::Expired`. The gateway answers 503 with `Retry-After`, and names the pause. It costs each call of a gateway one reading of the clock.
A write that expires between the gateway and the replicas still gets their refusal.

**Test.** `processes/gateway_connections.rs`: `name_the_pause_in_the_refusal_of_a_write_on_an_outdated_connection`.
