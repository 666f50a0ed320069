# A waiting return settled after a lossy view reset had dropped its payment

**Found by** an independent test on real processes.

**How it showed.** `payment return --timeout 300` had looked up its payment when all replicas lost their disks. The SDK signed the write again, and it settled after the reset, although
the payment was gone. The payer resent the payment, which got another record index, and the repeated command returned it a second time: 3 to 7 of 30 payments in each run.

**Cause.** The ledger does not read the payment that a return or a notice names, and nothing bound the write to the history of its look-up. A pacs.004, a recall, a refusal and a
`Payment` that an SDK caller keeps had the same window. So had a kept offer or queued transfer whose settlement was dropped, and which then expires. A pacs.002 could accept another offer under the id of the one that it had been compared with.

**Fix.** Rules 5 have the operation `RequireHistory`, whose dependents are not executed if a later reset is recorded. The SDK sends every return and notice, and the answer of a pacs.002, under it. After a reset it looks up the
payment again, and sends the same write only if the payment has the same record, block time and terms, and is still settled.

**Rules 4,** which the first fix left open, have `RequireWrite`. The SDK writes a marker, looks the payment up again if the marker's answer names a reset, and sends the write as the marker's dependent.
The marker follows the payment and its settlement, so a reset that drops either drops it too. `execute_batch` waits for a missing write, so the first attempt bypasses it.

**Rejected.**

- Refusing a return that is dated before the reset's reports. That depends on two clocks, and misses a look-up that precedes the reset while the write's date follows it.
- Reading the original in the ledger. The id index has a payment's record index but not how an offer has ended, and each return would cost an old read.
- A marker and `RequireWrite` under all rules. That doubles the writes of all returns.
- Under rules 4, a short validity after the look-up. It would assume that a reset takes longer.

**Cost.** One more operation in the request of each of these writes. In a network that has had a reset, also one more look-up. Under rules 4, one more write and round trip.

**Not covered.** For a program of release 0.4 the window remains. `payment accept` has [its own fix](acceptance-by-key-settles-resent-offer.md).

**Tests.** `answer_return_and_recall_only_a_payment_that_the_reset_has_kept`, `return_no_dropped_payment_under_rules_4` and `send_no_recall_whose_marker_a_reset_has_dropped_under_rules_4` on real processes,
and `execute_no_dependent_of_a_history_from_before_a_reset`.
