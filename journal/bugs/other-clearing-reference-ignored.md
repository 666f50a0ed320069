# A return with another `OrgnlClrSysRef` was executed

**Found by** an independent model testing this version's fixes.

**How it showed.** By reading, and then in the test: a payment with `REF-A` was returned as `REF-B`.

**Cause.** Only a numeric reference could contradict a payment.

**Fix.** Any other contradicts it if its details have a `ClrSysRef` of the sender.

**Test.** `return_no_payment_with_another_clearing_reference`.
