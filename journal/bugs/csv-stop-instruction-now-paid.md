# Titles and notes that stop a payment were paid

**Found by** an independent model tester of the [fix for ordinary notes](csv-descriptive-sentence-refused.md).

**Symptom.** The title `Do not move funds` and the notes `Refund (cancelled by customer)` and `On maturity 2030-06-30` were paid. They had been refused.
`Do not edit this file or send it` and `Rent. Pay on 15 Jan 2027. Thanks` had always been paid.

**Cause.** `move` was listed as harmless. A status after `Refund` was taken for its reason, although it can be its status, and a maturity can be the day to pay.

**Fix.** The exceptions for reasons, end dates, long honorifics, `move` and `save` are removed. A conjunction may introduce no verb of a listed prohibition, and an order ends with its sentence.

**Cost.** `Refund. Duplicate payment` and `Maturity 2030-06-30` are refused again (`accept_harmless_note_that_resembles_an_instruction`). No rule of shape separates them from the notes above.

**Tests.** `distinguish_description_from_status_or_payment_date`, `accept_title_that_restricts_distribution`.
