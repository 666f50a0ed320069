# `open_feed(None)` missed the first records

**Found by** an independent model tester of the clients.

**How it showed.** A transfer between `open_feed(None)` and the first `read_page` was in no page.

**Cause.** The feed took its position from the first live page, and only `read_page` subscribes.

**Fix.** The first `read_page` reads the block time, subtracts the time since `open_feed`, and starts at the first record of that time. This errs towards
the past by the latency of one reply, so writes whose sequence the client had seen before are left out. Subscribing in `open_feed` would still lose whatever is
ordered before the subscription, as during an outage, and an `async` call would break programs. The gateway and the load generator read a page before
they rely on a feed, and use `open_live_feed`. Cost: two queries. A forward step of block time between the two calls shortens the period by that step.

**Test.** `start_a_feed_without_cursor_when_it_is_opened` in `crates/cli/tests/processes/sdk_calls.rs`.
