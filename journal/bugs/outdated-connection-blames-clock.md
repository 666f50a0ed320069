# A write on a connection from before a pause gets a 504 that blames the clock

**Found by.** A tester of [the fix for pauses](full-tcp-window-hides-cancellation.md), on real processes.

**How it shows.** After a pause of 30 s, such a write fails at once with "no matching replies within 10s" and "check this machine's clock". So does the first write on an unused connection that was opened earlier.

**Cause.** The gateway sends a write that it has itself dated as expired, and reports the replicas' refusal.

**Open.** No fix was tried, and it has no test.
