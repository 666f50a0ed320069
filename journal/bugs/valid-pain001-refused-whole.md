# One `EqvtAmt` refused a whole pain.001

**Found by** an independent model testing release 0.4: the error asked for `IntrBkSttlmAmt`, which a pain.001 cannot have.

**Cause.** Only `InstdAmt` was converted, and a missing amount fails the document.

**Fix.** That transaction alone is refused, by name, and its amount counts in `CtrlSum`. Errors name `Amt/InstdAmt` and `ReqdExctnDt`. Unknown content in a child of `PmtInf` refuses only the payments of that group.

**Test.** `refuse_an_order_that_the_ledger_cannot_honour`.
