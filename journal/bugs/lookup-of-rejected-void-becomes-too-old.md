# The look-up of a rejected void became `too_old`

**Found by.** A tester, as a regression of [the fix of late look-ups](lookup-of-late-cancellation-says-unknown.md).

**How it showed.** The void of a hold that never existed was `unknown_hold`. Once the bank had a horizon, its look-up and its repeat were `too_old`.

**Cause.** The SDK asked by the present horizon whether the hold may have existed.

**Fix.** It then asks the id index, and with `FindLink` whether that reaches back far enough: to the first record, or for a recent UUIDv7 to half an id window before its time.
Beyond that, or before rules 5, the result is still `too_old`. No record has the horizon at the time of the void, and `unknown_hold` would deny a hold that may have paid.

**Test.** `processes/returns.rs`: `keep_the_result_of_the_void_of_an_unknown_hold_after_its_record_has_expired`.

**Second fix.** That evidence leaves the id index before the void does. So the SDK now writes a marker once it has confirmed an `unknown_hold`, under an id that derives from the write and its sequence.
The marker follows the write, so the index keeps it as long, under rules 4 too. It costs such a write one more round trip and one record. A look-up writes none.

| Option | Why not |
|---|---|
| The ledger answers `too_old` and records nothing once the bank has a horizon | Not built. After a network's first hour no void of an unknown hold would be final |
| The ledger searches the id index for the hold | Not built. It needs a new rule, and a probe in the plan of each posting |

**Test.** `keep_the_result_of_the_void_of_an_unknown_hold_after_the_id_index_has_dropped_ids`. As an expected failure it had kept one segment of ids, so that the void's own id was dropped and no fix could pass. It now drops only the span before the void.
`keep_the_result_of_a_void_that_has_left_no_marker` is expected to fail.
