# A zero-padded amount with one mark was guessed

**Found by** an independent model tester, as a suspicion.

**Symptom.** `001,250` was read as 1.25, although `1,250` is refused as ambiguous.

**Cause.** A leading zero was taken to show a decimal mark, which holds only for `0,250`.

**Fix.** The digits before the mark are counted without their padding.

**Test.** `refuse_ambiguous_and_malformed_amounts`.
