# `Duration::MAX` as the timeout aborted the process

**Found by** an independent model tester of the clients.

**How it showed.** The network thread panicked with "overflow when adding durations".

**Cause.** The session, the queries and the feed add the timeout to a clock.

**Fix.** `ClientPool::connect_bank` and `Session::new` clamp it to 10^9 s. No cost.

**Test.** `accept_the_maximum_timeout` in `crates/client/tests/client.rs`.
