# A customer's pain.001 selected the debited account and the credited bank

**Found by** an independent model testing release 0.4: a marked `DbtrAgtAcct` debited another ledger account, and an `InstdAgt` overrode `CdtrAgt`.

**Cause.** A transaction was checked only against the elements of pacs.008.

**Fix.** It is checked against those of pain.001 first, and a marked account on the debited side is refused. Ids are derived as before, so an order that 0.4 has paid gets its outcome.

**Test.** `refuse_an_order_that_the_ledger_cannot_honour`.
