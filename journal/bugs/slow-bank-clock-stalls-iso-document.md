# One near deadline left a whole document pending if the bank's clock was behind

**Found by** an independent model tester, as a suspicion from reading.

**Showed as.** With the bank's clock 5 s behind and one `RjctTm` 2 s in the past, all three payments of a document were `PDNG` after 0.7 s, also the two without a deadline.

**Cause.** The replicas refused the request, which expired at that deadline. A further pass began only if the bank's own clock had reached the deadline.

**Fix.** After an incomplete pass, `CheckTime` asks whether the ledger has passed the deadline. If so, the next pass postpones the payments up to it. The bank's clock still decides on a rejection.

**Rejected.** The `invalid_expiry` in the error is only the last refusal of any one replica, so a recovering replica could hide it.

**Cost.** If an outage interrupts a document within 30 s of a deadline, the call can take one more timeout. A payment that only the ledger finds late is retried for up to a timeout, and is then unknown.

**Test.** `settle_the_other_payments_if_only_the_ledger_has_passed_a_deadline`.
