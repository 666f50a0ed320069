# The gateway corrupted an export whose references resembled an HTTP error

**Found by** an independent model tester, as a suspicion from reading.

**Showed as.** A statement had 30,000 references with `HTTP/1.1 400`, `content-length: 0` and empty lines. Over a slow connection, 13 of 24 downloads failed with HTTP/1.1, and 20 of 24 differed with HTTP/2. Any payer can write such a reference.

**Cause.** The stream that adds a problem document to hyper's parse errors examined every write. After a partial write, and in an HTTP/2 frame, a write can start inside a reference.

**Fix.** It examines only writes of an HTTP/1 connection that follow a complete write. Those start with a response head, a chunk's framing or a row.

**Test.** `replace_only_an_error_that_starts_an_http1_response`.
