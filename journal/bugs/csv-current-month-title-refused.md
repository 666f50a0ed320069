# A title with the current month after an unlisted word is refused

**Found by** an independent model tester of the [rules for periods](csv-ordinary-file-now-refused.md).

**Symptom.** On 9 January 2027, titles such as `Payment file Jan-27` and `VAT Jan-27`, and the note `Pay Jan-27`, refuse the file. Earlier releases pay it.

**Cause.** `Jan-27` is also 27 January. It counts as a month only if the adjacent word is a listed subject.

**Rejected**, by reading. Accepting a subject anywhere in the title would pay `Payment day Jan-27` and still refuse `VAT Jan-27`. Accepting every unlisted word would pay `Payday Jan-27`.

**Open.** No money moves, and `January 2027` passes.

**Test.** `accept_harmless_title_with_an_unlisted_word`, an expected failure.
