# A return took the funds of a deferred payment

**Found by** an independent model testing release 0.4.

**How it showed.** A document's payment was `limit_exceeded`, and the return after it settled. The resent payment was then rejected with `AM04`.

**Cause.** The actions ran whatever had become of the payments.

**Fix.** Returns are `skipped` while a payment of their document may still execute. Answers and recalls debit nothing, and still run.

**Test.** `return_nothing_ahead_of_a_deferred_payment`.
