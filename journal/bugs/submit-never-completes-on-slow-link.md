# `submit` never completed a file over a slow uplink

**Found by** an independent model tester of the clients.

**Showed as.** At 10 Mbit/s, 20,460 of 60,000 rows were paid, the rest were `no_reply`, and each further run stopped at the same row. At 1 Mbit/s nothing was confirmed. Format version 2 does the same.

**Cause.** An ordered call queued eight full requests at once, and each one's timeout began then. The first timeout ended the call, although requests were being answered.
ISO 20022 documents and the gateway's batches share that code.

**Fix.** The window starts at two requests, grows while the latency is below a quarter of the timeout, and halves above half of it. A timeout ends the call only if the request was alone and had
at most 256 operations. Otherwise the call goes on with one such request, whose length doubles while the latency allows.

| Uplink | Rows | One run, on a loaded host |
|---|---|---|
| 20 Mbit/s, 140-byte references | 60,000 | Complete in 29 s |
| 10 Mbit/s | 60,000 | Complete in 22 s |
| 2 Mbit/s | 8,000 | Complete in 18 s |
| 1 Mbit/s | 8,000 | Complete in 40 s |

**Rejected.** Starting every call with a short request: each batch of a few thousand transfers would take several round trips, and markers.

**Cost.** In an outage, a call of over 256 operations ends after two timeouts instead of one. The window takes two round trips to reach eight requests; that was not measured.

**Second fix.** An independent model tester of that change found that at 3 to 4.2 Mbit/s every run still stopped after the first request. The second request had been in flight too briefly for the session to discard
it, and the short retry timed out behind its bytes. A short request that directly follows abandoned ones is now sent once more, so an outage takes three timeouts. Starting with one request was rejected: by calculation, near 1.5 Mbit/s
the first request leaves such a backlog too.

**Tests.** `retry_a_short_request_only_if_it_was_queued_behind_abandoned_ones`, `resend_a_request_that_timed_out_behind_another`, `split_a_request_that_is_too_long_for_the_timeout` and `keep_the_requests_in_flight_within_the_timeout`.
