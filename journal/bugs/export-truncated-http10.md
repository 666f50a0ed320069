# A failed export looked complete over HTTP/1.0

**Found by** independent model testers of the clients and of files. After a loss of the quorum, a CSV with 1,000 of 100,000 rows ended normally.

**Cause.** Only chunked encoding showed the failure. In HTTP/1.0 the close ends the body.

**Fix.** An export over HTTP/1.0 gets 505 with the remedy. A reset in place of the close was not built: HTTP/1.0 does not define it as a failure, so a proxy need not pass it on.

**Cost.** A proxy in front of the gateway must use HTTP/1.1 for exports.

**Test.** `refuse_an_export_over_http_1_0`.
