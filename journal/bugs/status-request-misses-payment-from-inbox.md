# The credited bank's pacs.028 found no payment under the identifiers of its inbox

**Found by** an independent model testing release 0.4, for every payment of a batch.

**Cause.** The request was compared only with the fingerprints of the sender's message.

**Fix.** [The resolver](../decisions/payment-resolver.md) also accepts the identifiers and the parties that the inbox and the statements deliver.

**Test.** `accept_the_identifiers_that_the_inbox_has_delivered` and `resolve_the_delivered_identifiers_to_their_payment`.
