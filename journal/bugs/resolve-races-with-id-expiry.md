# Resolving an id without its date raced with the id's expiry

**Found by** an independent model that tested [the first fix](resolve-without-date-cancels-paid-id.md).

**How it showed.** While a span left the id index, 1 to 5 paid transfers per run were answered as `cancelled`.

**Cause.** The gateway discarded a look-up that had found the write, and sent the cancellation all the same.

**Fix.** It answers from that look-up.

**Test.** `send_no_cancellation_for_an_id_that_the_look_up_has_found`. It needs no expiry: the write is dated before its id, so a cancellation would leave a `Repeat` record. Only the tester's script has shown the wrong answer itself.
