# A pacs.002 about a pacs.028 accepted the pending payment with its UETR

**Found by** an independent model testing release 0.4.

**Cause.** An action ignored `OrgnlMsgNmId`.

**Fix.** [The resolver](../decisions/payment-resolver.md) requires pacs.008, pacs.009 or pain.001 there. Only a pacs.004 or a camt.029 may name the camt.056 that it answers.

**Test.** `report_a_rejection_only_of_the_named_payment`.
