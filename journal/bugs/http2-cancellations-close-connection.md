# Thirty cancelled requests closed an HTTP/2 connection

**Found by** an independent model testing release 0.4.

**How it showed.** After a short pause of the gateway, the other 50 transfers of the connection got no answer.

**Cause.** The library closes a connection with over 20 requests that are reset before they are accepted, although 4,096 may be open.

**Fix.** Both limits are 4,096.

**Test.** `pay_only_the_http2_requests_that_were_not_cancelled_during_a_pause`.
