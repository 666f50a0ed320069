# A title that rescheduled the payments was paid at once

**Found by** an independent model tester of the file formats.

**Symptom.** On 9 January 2027, files titled `Payments postponed from 2027-01-05 to 2027-02-28` or `Execute on 01/09/2027` were paid.

**Cause.** `contains_future_date` had two exemptions that ignored the label: any date after another was the end of a period, and
any date that could be today was the creation date.

**Fix.** In a title or note, two dates that a word joins are a period only if they have no label or a known one, such as `Payroll`.
After `from`, the earlier words of its clause must be known too, unless the range covers whole months. Without `from`, a capitalized
word may label whole months. An arrow needs a label such as `Period`. A date under a scheduling label is no creation date.
A verb such as `postponed` or `moved` cancels both exemptions anywhere in the text.

**Rejected.** A list of verbs alone pays `Payroll slipped from A to B`. Requiring every word to be known refuses each title with a company name.

**Remaining.** An unlisted verb passes where it has the shape of a name: `Payroll slipped A - B`, `Bump payroll A to B`, and
`Bump payroll from A to B` over whole months. A note with an unknown word is a description, with one date or two: `Moved from A to B`.

**Cost.** These titles are refused while their end is in the future: `Office cleaning A to B`, `Deferred income A - B`, and
`Acme payroll from A to B` for part of a month. `Period: A to B` passes.

**Test.** `distinguish_rescheduled_date_from_end_of_period`. `refuse_title_that_reschedules_with_an_unknown_verb` is an expected failure.

## Failed attempts

A dash between two dates makes them a period under any label. Three narrower rules were built and run on 56 model-written, model-labelled titles, each followed by `2027-01-05 - 2027-02-28`, on 9 January.

| An unknown label refuses the range | Ordinary titles refused, of 40 | Instructions refused, of 16 |
|---|---|---|
| Never (kept) | 0 | 0 |
| Always, as with `to` | 26 | 12 |
| After a subject such as `Payroll` | 16 | 10 |
| After a subject, and in lower case | 13 | 9 |

Each refuses `Payroll slipped`, but also `Nómina quincenal`, `Pension contributions` and `Rent roll`, and none refuses `Pause payments`. Only the meaning of the word separates
`Payroll slipped` from `Wages accrued`. None was kept, since a third of the ordinary titles would be refused.
