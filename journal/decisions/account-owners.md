# Confirm a stated owner instead of naming it

**Problem.** `FindBank` named the owner of any account, 4,096 accounts a request, at no cost and without a record. The ISO 20022 code needs
less: whether the agent that a message states owns the account that it credits.

| Option | Verdict |
|---|---|
| Confirm a stated owner | Alone it hides nothing: all 1,800 members fit in one request |
| Also charge a wrong owner as a query | Chosen. 50 wrong owners at once and then 200 a second, so about 4.5 s per account, with `LookupsCharged` records as a trace. Right owners cost nothing, but are throttled alike, or `throttled` would be the answer |
| Charge ten times as much | A document with 250 misaddressed payments would exceed its timeout of 10 s |
| State the owner in the transfer, with no read | Closes this read, but a misaddressed payment then uses up its id, where today it can be corrected and sent again |

**What still tells.** A transfer or hold of one minor unit names the credited bank in the payer's feed, as a statement must; the owner sees it.
`GetAccount` and `OpenAccount` show that an account exists, because account ids are unique across banks. A rejected transfer shows the currency
of the credit account and whether it is closed or blocked, and `bank_suspended` narrows down its owner. So the docs do not call the owner a secret.

The SDK's ISO 20022 decisions are unchanged: the ledger applies the rule for an unlisted BIC that the client applied to the owner's entry.
