# Callers take the descriptors that the gateway needs for its replicas

**Showed as.** With a limit of 1,024 open files and 1,100 connections, every transfer was 504 after a rolling restart of the replicas.

**Cause.** The server accepted without a bound, so a waiting caller took each descriptor that a replica's connection freed.

**Fix.** The accept loop waits for a permit. Waiting alone would let connections without a token lock callers out for 120 s, so those are closed after 2 s at the limit.
Idle authenticated connections stay, because closing one can fail a write that its pool sends at that moment. Unsent responses, which were outside the memory budget, now count against it.
The separate timeouts for the first request, the headers and the TLS handshake are gone; the idle timeout covers them.

**Memory.** Fifty HTTP/2 connections without the token that left 4,096 refusals unread took 320 MB. Such requests now share a budget. A small limit per connection was rejected,
because a busy client with a wrong token would see resets instead of 401. Eight bursts of 50 connections now stay at 350 MB in all.

**Still open.** The budget acts only when handlers run, and `h2` first opens every stream that has arrived, so three bursts of 800 connections peaked at 4.6 GB.
A low stream limit until the token is shown would end that, but hyper cannot change the limit of an open connection.

**Tests.** `reconnect_to_replicas_and_exit_with_more_callers_than_descriptors`, `serve_a_caller_while_connections_without_a_token_fill_the_limit`, `close_connections_that_leave_too_many_refusals_unread`, `count_unsent_responses_against_the_budget`.
