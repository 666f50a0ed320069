# A camt.056 with a wrong `NbOfTxs` was executed

**Found by** an independent model testing release 0.4.

**Cause.** Totals were read only from the first block, and those of a camt.056 are in `CtrlData`.

**Fix.** `CtrlData/NbOfTxs` is compared, and `CtrlSum` if every transaction states its original amount. `OrgnlNbOfTxs` of a pacs.002 counts another message, so it is not compared.

**Test.** `refuse_what_cannot_be_honoured`.
