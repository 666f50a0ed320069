# A pacs.028 answered `RJCT` for a settled payment

**Found by** an independent model testing release 0.4: a request with the right UETR, and the `EndToEndId` `NOTPROVIDED` or `Mueller-1` for `Müller-1`.

**Cause.** Any mismatch of the reference or the amount counted as a conflict, although no payment had been rejected.

**Fix.** `RJCT` needs the rejected write itself, or a marker of a rejected payment with the stated elements. A marker records whether its status was `RJCT`, because a resend with converted text leaves one too.
With a UETR, `NOTPROVIDED` states nothing. See [the resolver](../decisions/payment-resolver.md).

**Test.** `report_a_rejection_only_of_the_named_payment` and `give_a_final_status_only_with_a_record_of_the_named_payment`.

**Cost.** A request for a payment that 0.4 has rejected as `AM05`, or that was never sent, is `PDNG AM05`. A resend of the payment gives its `RJCT`.
