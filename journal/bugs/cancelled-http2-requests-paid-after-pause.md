# A resumed gateway paid cancelled HTTP/2 requests

**Found by** a model reading the code, as a narrow race. On real processes it was no race.

**How it showed.** A gateway was stopped for 32 s. Callers sent transfers over HTTP/2, reset their streams, kept their connections and got final 404s from another gateway.
After the pause, 200 of 200 sampled requests were paid over TLS, and 2,000 of 2,000 in clear text.

**Cause.** A write checked only whether its connection was closed. The HTTP server delivers the complete body of a reset stream, and looks for the reset only after the handler has been polled.
Release 0.4 paid 5 of 200, because it closed a connection after 20 resets; [raising that limit](http2-cancellations-close-connection.md) exposed the rest.

**Fix.** An HTTP/2 write reads the clock, waits until the server has parsed every byte that had arrived, and yields once, so that the server drops it if its stream was reset. Its validity starts at that time.
It repeats the check when it is polled over 500 ms later. Now 0 of 200 are paid, and all 100 that were not cancelled. See [the decision](../decisions/final-not-found.md).

**Cost.** At 5,000 single transfers a second over HTTP/2, the gateway's CPU time for 4 s was 1.84, 1.91 and 2.01 s, against 1.62, 1.77 and 1.68 s. The p50 was 12.8, 16.3 and 14.8 ms, against 13.1, 14.2 and 17.2 ms.
These are alternating runs of development builds at a load average of 130.

**Tests.** `pay_only_the_http2_requests_that_were_not_cancelled_during_a_pause`, `give_up_an_http2_write_while_the_server_parses_nothing`.
