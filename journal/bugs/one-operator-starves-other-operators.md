# One operator starved the other operators

**Found by** an independent model testing release 0.4.

**How it showed.** One operator's key opened a session every 3 ms and sent demands for credit. 8 of 18 commands of another operator ended with an unknown outcome.

**Cause.** All operators are bank 0, so they shared 16 sessions, one rate limiter and one queue in the pool. By reading, an operator could also close another's session by opening one with its id, which the operator's replica sees.

**Fix.** Sessions, rate, credit and MAC keys belong to a `Principal`: a bank, or one operator's key. The pool has a queue for each operator of the committee, and one for all other keys of bank 0. Sessions of two operators with one id both stay open and get that id's messages. A refusal pauses an operator's session only if it has sent a request since the last one did.

**Test.** `serve_an_operator_while_another_floods_and_copies_its_session_id`, `accept_the_request_of_an_operator_whose_peer_has_filled_its_queue`.
