# Callers take the descriptors that the gateway needs for its replicas

**Showed as.** With a limit of 1,024 open files and 1,100 connections, every transfer was 504 after a rolling restart of the replicas.

**Cause.** The server accepted without a bound, so a waiting caller took each descriptor that a replica's connection freed.

**Fix.** The accept loop waits for a permit. Waiting alone would let connections without a token lock callers out for 120 s, so those are closed after 2 s at the limit.
Idle authenticated connections stay, because closing one can fail a write that its pool sends at that moment. Unsent responses, which were outside the memory budget, now count against it.
The separate timeouts for the first request, the headers and the TLS handshake are gone; the idle timeout covers them.

**Not bounded.** The 401 responses that an HTTP/2 caller without the token leaves unread count against no budget, only against 4,096 streams a connection and the idle timeout.

**Tests.** `reconnect_to_replicas_and_exit_with_more_callers_than_descriptors`, `serve_a_caller_while_connections_without_a_token_fill_the_limit`, `count_unsent_responses_against_the_budget`.
