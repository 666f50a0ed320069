# A resumed gateway paid requests whose callers had left

**Found by** an independent model testing release 0.4.

**How it showed.** Gateways were stopped with 300 requests in their backlogs. The callers closed their connections and got final 404s elsewhere. After the pause up to 80 were paid.

**Cause.** The HTTP server ran the handler before it read the end of the connection, and a write's validity started at its signature.

**Fix.** Each poll of a write's handler reads the clock and then asks the kernel whether the caller has hung up. The validity starts at that time. See [the decision](../decisions/final-not-found.md).

**Cost.** One `poll` system call per poll of a write's handler, usually two per request. It was not measured.

**Test.** `run_no_handler_for_an_unread_request_whose_connection_is_closed`.
