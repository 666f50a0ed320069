# 64 clients that read no response blocked the monitoring port

**Found by** a model's review of the libraries' timeouts.

**Showed as.** `/livez` did not answer while 64 connections had pipelined requests and read nothing.

**Cause.** hyper's header timeout does not run during a blocked write, so each connection kept its permit.

**Fix.** A connection carries one request and lives for at most 20 s. A scrape now costs a TCP handshake.

**Test.** `report_liveness_while_clients_read_no_response`, which failed before the fix.
