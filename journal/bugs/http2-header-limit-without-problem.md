# Oversized HTTP/2 headers get no problem document

**Found by** an independent model tester.

**Showed as.** A header of 20 KB gets 431 without a body, and one of 70 KB closes the connection. Nothing is sent to the ledger.

**Cause.** The `h2` crate answers above its advertised limit of 16 KiB before any handler runs, and ends the connection above four times that. It has no hook for either.

**Left open at first.** A higher limit only moves the boundary, and lets each of 4,096 streams hold more memory before its token is checked. Replacing the frames as they are written would need the connection's HPACK and flow-control state.

**Settled in 0.4.0.** Every parser has a last limit, so the contract now states both: the gateway refuses over 100 headers or 32 KiB with a problem document under either HTTP version, and the
parsers get twice that. The code that rewrote hyper's HTTP/1 output is deleted, so malformed HTTP gets a 400 without a body again.

**Tests.** `answer_oversized_http2_headers_with_a_problem_document`, and `answer_excessive_headers_with_a_problem_document`, which replaces `answer_malformed_http_with_a_problem_document`.
