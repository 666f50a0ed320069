# The return of an old payment returned a new one with its `TxId`

**Found by** an independent model testing release 0.4: a pacs.004 with the message, dates and debtor of a payment of 12 days ago moved money of today's.

**Cause.** An action compared only the amount with the payment that it found.

**Fix.** [The resolver](../decisions/payment-resolver.md) compares every stated element, and a contradiction is `PDNG AG09`.

**Test.** `return_only_the_payment_that_has_all_stated_elements` and `resolve_a_message_only_to_the_one_payment_that_has_all_its_values`.
