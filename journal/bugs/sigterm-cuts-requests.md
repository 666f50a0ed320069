# SIGTERM cut the gateway's requests after 15 s

**Found by** an independent model tester of the gateway.

**Showed as.** With `--timeout 60` and no quorum, a transfer's connection closed 15 s after the signal without a response.

**Cause.** The shutdown had a fixed deadline, shorter than the timeouts of the requests that it waited for.

**Fix.** It has none now: each request has its own. After the signal the [idle timeout](gateway-idle-http2.md) drops to 15 s,
so a caller that sends or reads nothing cannot hold the process. An export that is being read runs to its end.

**Test.** `finish_slow_request_after_sigterm_and_wait_for_no_idle_connection`, which failed before the fix.
