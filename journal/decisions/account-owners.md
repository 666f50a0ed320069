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

## Why the rest cannot be removed

Payments made this final. Hiding the owner from a member that may pay the account contradicts three things that the product must do:

1. A payer encrypts details to the payee's bank, so it must name that bank, and must learn whether it named the right one before money moves. That answer is an oracle over 1,800 members.
2. A statement and a receipt must name the counterparty, so one minor unit buys the answer.
3. A customer's IBAN names its bank anyway.

Letting each bank list who may pay it would hide the owner only from members that it does no business with, and a settlement scheme requires every member to be reachable.
So the known issue became a [stated limit](../../docs/promises.md#limits-and-their-reasons). Balances, entries and details stay private.
