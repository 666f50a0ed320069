# An offer that the operators had ended was reported as the credited bank's timeout

**Found by** an independent model testing release 0.4: after the revocation of the payer's key, an answer 0.3 s after the offer got `RJCT AB05`.

**Cause.** Every expiry was mapped to `AB05`.

**Fix.** The cause follows from two existing records, so no rule changes and earlier expiries have it too. An end whose expiry time precedes that of the write is `DS02`.
An ISO 20022 offer with a shortened timeout had a deadline, and is `TM01`, as is a queued transfer. Only the rest is `AB05`. If the records cannot be read, the reason is `NARR`.

**Test.** `report_the_cause_of_each_expiry`.

**Cost.** A report with an expired payment takes a look-up and a query more.
