# `execute_batch` took twice its timeout

**Found by** an independent model tester of the clients.

**How it showed.** Without a quorum, a batch with an old UUIDv7 ended after 20 s instead of 10 s.

**Cause.** Each step of a call, and each retry of `throttled` operations, started a timeout of its own.

**Fix.** `Client::with_shared_timeout` returns a handle whose submissions and queries all count from one start. The queue is ordered by that start,
so the session also stops signing a retry at the call's timeout, which a timer around the future would not achieve. No cost.
`IndexedClient::execute_operation` shares one timeout too, but starts it again after waiting for the index, which has its own limit (`with_update_timeout`).

**Test.** `end_the_retries_of_a_call_within_its_timeout` in `crates/client/tests/client.rs`.
