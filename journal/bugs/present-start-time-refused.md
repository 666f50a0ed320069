# A start time of the present was refused if the bank's clock was ahead

**Found by** an independent model testing this version's fixes.

**How it showed.** By reading, and then in the test: with a lead of 1 s, `BizPrcgDt` was `DT01`.

**Cause.** A regression of the comparison with the ledger's time, which asked only once.

**Fix.** A start time that has passed by the bank's clock waits up to 5 s for the ledger's time.

**Test.** `start_a_payment_at_the_present_time_of_a_clock_that_is_slightly_ahead`.
