# Ordinary notes refused a file

**Found by** an independent model tester of the [check of sentences and labelled dates](csv-note-status-or-date-paid.md).

**Symptom.** `Refund. Duplicate payment`, `Fee of Prof. Held` and `Maturity 2030-06-30` refused the file. Both releases pay them.

**Cause.** Every sentence that is a status counted as that of the row. An abbreviation was any capitalized word of up to three letters, which also paid `VAT. On hold`.
Notes shared the vocabulary of column names, which includes end dates.

**Fix.** A last clause is skipped if it is a listed reason to pay the refund or invoice that starts the text; the rest is checked as before. Before a capital, a period continues the sentence only between
an initial or honorific and one word. A date passes if its whole label names an end, so `Pay at maturity 2030-06-30` is still refused.

**Rejected.** Checking only the first sentence would pay `Wrong account. On hold`. `Order 55. Cancelled by customer` has the shape of the refund's note and must not be paid, so shape cannot decide.

**Still refused,** as ambiguous: `Start date 2099-02-01`, an invoice number that is a future date (`27-JAN-28`), and reasons in other words.

**Test.** `distinguish_description_from_status_or_payment_date`.

**Undone,** except for the refusal of `VAT. On hold`: the fix [paid stop instructions](csv-stop-instruction-now-paid.md). `accept_harmless_note_that_resembles_an_instruction` is the expected failure.
