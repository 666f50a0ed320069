# The look-up of a rejected void became `too_old`

**Found by.** A tester, as a regression of [the fix of late look-ups](lookup-of-late-cancellation-says-unknown.md).

**How it showed.** The void of a hold that never existed was `unknown_hold`. Once the bank had a horizon, its look-up and its repeat were `too_old`.

**Cause.** The SDK asked by the present horizon whether the hold may have existed.

**Fix.** It then asks the id index, and with `FindLink` whether that reaches back far enough: to the first record, or for a recent UUIDv7 to half an id window before its time.
Beyond that, or before rules 5, the result is still `too_old`. No record has the horizon at the time of the void, and `unknown_hold` would deny a hold that may have paid.

**Test.** `processes/returns.rs`: `keep_the_result_of_the_void_of_an_unknown_hold_after_its_record_has_expired`, and an expected failure for the rest.
