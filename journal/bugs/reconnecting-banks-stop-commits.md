# Banks that reconnect during a burst stop commits (open)

**Found by** an independent model testing release 0.4.

**How it showed.** 800 banks submit 1,000 transfers each on links of 30 Mbit/s, and their network drops packets for 4 s. After that, nothing commits for 10 to 15 s.

**Cause.** Only a first transmission needs credit. A new connection gets every request in flight, and once f+1 repliers have reconnected, the SDK signs each again and broadcasts it.
In the test, a session sends a replica 99 kB for a backlog of 50 kB, without a grant and just after all replicas have reported congestion: a reconnection also forgets their allowances.

**Open.** No fix was tried. The [limit per bank](one-bank-flood-stops-commits.md) does not apply, because each bank stays within it.
Copies and new signatures must wait for the allowance or a grant. Those are per session, but copies are per replica, and the retry timers assume that a copy leaves at once.
The simulator's `CreditChecker` exempts retries, and must change with the SDK.

**Test.** `resend_a_backlog_after_a_reconnection_only_with_a_grant`, expected to fail.
