# A pacs.008 to a marked account ignored the receiving mode

**Found by** an independent model testing release 0.4.

**How it showed.** With `CdtrAgt` `NOTPROVIDED` or an unlisted BIC, a payment settled although the credited bank was `offline` or had to answer.

**Cause.** Without a known member the payment was a plain transfer.

**Fix.** Every ISO 20022 payment is an offer. The member comes from either credited agent, or is the sender for its own account; otherwise the payment is refused. See [the decision](../decisions/no-fallback-to-clear-text.md).

**Test.** `send_no_plain_transfer_to_an_account_whose_bank_no_agent_names`.
