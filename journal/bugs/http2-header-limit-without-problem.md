# Oversized HTTP/2 headers get no problem document

**Found by** an independent model tester.

**Showed as.** A header of 20 KB gets 431 without a body, and one of 70 KB closes the connection. Nothing is sent to the ledger.

**Cause.** The `h2` crate answers above its advertised limit of 16 KiB before any handler runs, and ends the connection above four times that. It has no hook for either.

**Still open.** A higher limit only moves the boundary, and lets each of 4,096 streams hold more memory before its token is checked. Replacing the frames as they are written would need the connection's HPACK and flow-control state.

**Test.** `answer_oversized_http2_headers_with_a_problem_document`, an expected failure.
