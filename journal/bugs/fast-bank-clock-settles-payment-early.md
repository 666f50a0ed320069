# A bank's fast clock started and rejected payments early

**Found by** an independent model testing release 0.4.

**How it showed.** With a clock 8 s fast, a payment settled 7 s before its `FrTm`, and another got `RJCT TM01` 7 s before its `RjctTm`.

**Cause.** Only the bank's clock decided. The ledger enforces a deadline, but no start.

**Fix.** `read_clocks` confirms each start and each deadline of a rejection with `CheckTime`, if it has passed within the lifetime of a request; a clock that is further ahead gets no request executed. A payment or return for which the clocks disagree is refused, and keeps its id. Waiting for the ledger was rejected, because it would delay the whole document.

**Cost.** One more round trip for a document with such a time in the last five minutes, and a bisection if the clocks disagree.

**Test.** `start_and_reject_no_payment_ahead_of_the_time_of_the_ledger`.
