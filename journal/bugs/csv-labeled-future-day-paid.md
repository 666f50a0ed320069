# A future day that resembles a period was paid now

**Found by** an independent model tester of the fix for [past periods](csv-past-period-title-refused.md).

**Symptom.** On 9 January 2027, files with the title `Execute on Sep 5-27` or `Scheduled for Jan-26`, or the comment `Due Mar 5-27`, were paid at once.

**Cause.** The reading as a period replaced the reading as a day, unless a listed word such as `on` preceded it. Each missing word paid a file.
Likewise a note's date without a year counted only as the whole value (`Due Mar 5` was paid), and any short word between two dates made the second the end of a period.

**Fix.** All readings count, and one in the future refuses. The lists are inverted: only a label such as `Payroll` removes the reading as a day, and only a listed
conjunction joins two dates. A missing word now causes a refusal.

Only the current month has that exception, and a note that ends in an order (`Rent. Pay on 1 March 2099`) is checked from there.

**Rejected.** No exception at all would refuse `Payroll Jan-27` again. A label that always counts paid `Release payroll Jan-27` and `Payroll Jan-26`.
A range's two-digit year counts only two years ahead, and not for a whole month, or `Contractors Feb 1-28` would be a day in 2028.

**Cost.** `Payment run Jan-27` and a bare `Jan-27` are refused until the 27th, and `Contractors Dec 14-28` until December 2028. The test of past periods expected a bare `Jan-27` and `Mar-26` to pass in January 2027; both may be future days, and must now be refused.

**Measured.** 220 model-written and model-labelled titles, notes and ids in several languages went through `submit --dry-run`. The fixes of notes, titles and ids were adjusted after a first run, so this is no estimate for unseen input.

| Program | Harmless files refused, of 134 | Harmful files accepted, of 86 |
|---|---|---|
| Format version 2 (85d7b82) | 0 | 80 |
| Before these fixes (ddaff09) | 25 | 41 |
| After them | 14 | 1 |

No harmful file is newly accepted. Nine harmless ones are newly refused: eight have a reading as a future day, like those above, and `api.10` is a Basque month.
Five restrictions that name no document, such as `Bitte nicht ändern`, stay refused as unknown phrases. `Invoice 7, due 2030-06-30` stays accepted as a description of the invoice.

**Tests.** `refuse_title_with_a_future_day_that_resembles_a_period`, `refuse_note_with_a_future_day_and_no_year`.

**Later.** The cost was too high, and [the rule was revised](csv-ordinary-file-now-refused.md).
