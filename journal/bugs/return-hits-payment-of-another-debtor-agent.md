# A return or an acceptance acted on another debtor agent's payment with the same `TxId`

**Found by** an independent model testing release 0.4: a pacs.004 with the second participant's `EndToEndId` and `DbtrAgt` returned the first one's payment.

**Cause.** The credited bank's actions used the plain id, and compared only the amount.

**Fix.** They look up the agent id too, and [the resolver](../decisions/payment-resolver.md) selects the one payment that nothing contradicts.

**Test.** `return_only_the_payment_that_has_all_stated_elements` and `resolve_a_message_only_to_the_one_payment_that_has_all_its_values`.
