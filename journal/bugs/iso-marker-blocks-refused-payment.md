# A marker blocked a payment that had been refused as too early

**Found by** an independent model tester of the clients' fixes.

**Showed as.** `Müller-2` with a mistyped date was `DT01`, and its correction `Mueller-2` was `PDNG AM05`. So was `A-1`, resent alone after it was `DT01` beside the settled `Å-1`.

**Cause.** An early payment left [markers](iso-id-without-diacritics-paid-twice.md), in case its start time passed during the submission. Two spellings are distinct only while both are in the document.

**Fix.** An early payment leaves no marker, and stays refused for the rest of that submission.

**Open.** The second case needs the whole document again, or another id. Exempting each id with a recorded refusal was rejected by reasoning and not built:
an early `Lodz-1`, the corrected `Łódź-1` and the resent `Lodz-1` would pay twice. So would ISO 20022 without markers, which is worse and more frequent.

**Tests.** `settle_only_the_respelled_correction_of_an_early_payment`. `settle_an_early_payment_that_was_sent_beside_another_spelling` is an expected failure.
