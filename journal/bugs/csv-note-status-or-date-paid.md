# A status sentence or a labeled future date in a note was paid

**Found by** an independent model tester of the file formats.

**Symptom.** Rows with the comment `Do not pay. Wrong account`, `Value date 2027-03-09` or a future RFC 2822 date were paid at once, as was `09-Mar-27` under `Pay run`.

**Cause.** Clauses did not end at a period, an em dash or a line break. The words allowed beside a date were those of a status, not those that name a date.
An identifier was a date only with a four-digit year.

**Fix.** A clause is checked whole and then by sentence and line; splitting alone would pay `DO NOT` and `PAY` on two lines. After an abbreviation such as `Dr.`,
`Held` is a name. A date in a note shares the vocabulary of the column names for payment dates. An identifier with a separated month name may have a two-digit year.

**Cost.** A description that wraps after a status word, such as `Cancelled` above `flight refund`, is refused.

**Tests.** `refuse_status_that_is_a_sentence_or_line`, `refuse_note_that_is_a_labeled_future_date`.
