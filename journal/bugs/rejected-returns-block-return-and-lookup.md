# About 60 rejected attempts blocked a return for good

**Found by.** An independent model testing release 0.4.

**How it showed.** At 80 ms per round trip, each later call timed out, and so did the payer's look-up.

**Cause.** Each earlier attempt cost one round trip.

**Fix.** Attempts are looked up in rounds of 16, 64, 256 and so on, and under rules 5 the link answers at once. After 100 rejections the return took 1.0 s and the look-up 0.5 s. [Decision](../decisions/payment-links.md).

**Test.** `processes/returns.rs`: `return_and_look_up_in_few_requests_after_many_rejections`.
