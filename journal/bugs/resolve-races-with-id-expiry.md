# Resolving an id without its date raced with the id's expiry

**Found by** an independent model that tested [the first fix](resolve-without-date-cancels-paid-id.md).

**How it showed.** While a span left the id index, 1 to 5 paid transfers per run were answered as `cancelled`.

**Cause.** The gateway discarded a look-up that had found the write, and sent the cancellation all the same.

**Fix.** It answers from that look-up.

**Test.** `pay_no_request_that_a_proxy_delivers_after_its_id_was_resolved` has that path, but not the race. Only the tester's script showed the race.
