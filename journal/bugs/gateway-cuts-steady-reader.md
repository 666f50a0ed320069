# The gateway's idle timer cut an export that was being read

**Found by** an independent model tester of the [idle timer](gateway-idle-http2.md), which introduced it.

**Showed as.** A statement read at 50 kB/s was cut 15 s after SIGTERM, and one at 8 kB/s after 120 s without a signal.

**Cause.** Progress was a completed write, and Linux reports a full socket as writable only when a third of its 4 MB has drained.

**Fix.** The kernel and HTTP/2 each hold at most 32 KiB unsent (`TCP_NOTSENT_LOWAT`), and a response is sent in frames of that size.
Bytes in flight are not limited, so long round trips cost no throughput. A reader that takes less than about its receive buffer per timeout still looks idle.

**Test.** `finish_slowly_read_export_after_sigterm`, which failed before the fix.
