# Idle HTTP/2 connections exhausted the gateway's descriptors

**Found by** a model's review of the libraries' timeouts.

**Showed as.** 1,024 connections that each sent one request without a token stayed open, and the gateway answered nothing.

**Cause.** hyper's header timeout covers only HTTP/1.1, and no timeout covered a blocked write.

**Fix.** One timer below both protocols and TLS (`http/idle.rs`). A connection makes progress while an authenticated request is
in its handler, or when it accepts a frame of such a request's response. Counting all traffic was rejected: pings would keep a
connection without a token open. Closing after a 401 was rejected too: it leaves unread responses unbounded.

**Test.** `close_unused_and_idle_http2_connections_at_the_idle_timeout`, which failed before the fix.
