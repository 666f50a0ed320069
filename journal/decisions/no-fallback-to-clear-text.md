# A payment that cannot be encrypted

**Problem.** An ISO 20022 payment fell back to the plain transfer of release 0.3, which disclosed its remittance text and ignored the receiving mode. And a machine without its
bank's encryption secret fell back to a key that the bank could not read, or that was stolen.

| Case | Options | Choice |
|---|---|---|
| No agent names the owner of the credited account | Ask the ledger, which [hides owners](account-owners.md) on purpose; try each member, which costs up to 1,800 queries; refuse | Refuse, unless the account is the sender's own |
| The credited bank has no usable key | Clear text behind a setting; drop the text; refuse every payment; refuse those with `RmtInf` | Refuse those with `RmtInf`. Dropping it would lose what the creditor reconciles by. The others disclose nothing, and settled before |
| The sender lacks its bank's secret | Refuse; a second encapsulated key, which needs 32 more bytes and a format that 0.4 receivers cannot read; one ephemeral key for both banks | One ephemeral key, with a second HPKE context under another `info` |

The last keeps the format, because a receiver ignores the sender's copy. HPKE binds each shared secret to its recipient's key, so the two contexts are independent. A machine that has the
secret still masks the copy as before, so that its bank's 0.4 gateways can read it.

**Left.** A bank's first encryption key derives from its signing key, so that machines which share only that file agree on it. Whoever steals the signing key can read details until the bank rotates the encryption key.
While a bank lists no key at all, each machine uses its own first key for the sender's copy.
