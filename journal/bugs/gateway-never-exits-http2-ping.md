# HTTP/2 pings kept a stopping gateway from exiting

**Found by** an independent model tester of the [idle timer](gateway-idle-http2.md), which introduced it.

**Showed as.** With an unread feed and a ping every 10 s, the gateway still ran 141 s after SIGTERM.

**Cause.** Any write to an authenticated connection counted as progress, the acknowledgement of a ping included.

**Fix.** Only a frame of a response body counts. After the signal no request starts and feeds end, so those frames are finite.

**Test.** `exit_after_sigterm_despite_pings_beside_unread_response`, which failed before the fix.
