# A second pacs.004 of the same amount was `ACSC`, but moved no money

**Found by** an independent model testing release 0.4: two returns of 50.00 with different `RtrId` were both confirmed.

**Cause.** Any return with the amount of the first counted as its repeat.

**Fix.** A return stores a digest of its `RtrId`, or without one of its message's id and its content. Another return of that payment is `PDNG ARDT`. A document with one return twice is refused whole.

**Test.** `take_only_the_same_return_or_recall_for_a_repeat`.
