# The credited bank's pacs.028 was `RJCT` for a payment that it had accepted

**Found by** an independent model testing release 0.4: the payment was refused from one member, and accepted under the same UETR from another.

**Cause.** The search of the feed stopped at the first write that fitted.

**Fix.** It stops early only if no other payment can fit: the request names the sending member, and has a UUID or `OrgnlCreDtTm`. Two payments that fit are `PDNG AM05`.

**Test.** `report_a_rejection_only_of_the_named_payment`.

**Cost.** Any other request reads the feed to its end, and is `PDNG` if that exceeds the timeout.
