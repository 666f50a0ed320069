# Whose id a payment has

## Problem

Used as a member bank would, ISO 20022 gave statuses that belonged to other payments.

| Input | Answer | Cause |
|---|---|---|
| `Mueller` for the settled creditor `Müller` | `RJCT AM05`, which tells a bank to pay again | Only non-ASCII text counted as possibly converted |
| A pacs.028 for a withheld `TxId`, under which another payment had settled | `ACSC` | A withheld payment left no marker |
| A receiver's pacs.028, after its own payment with the same `TxId` | `RJCT AM05` | Every request was answered from the bank's own ids |
| Two indirect participants with one `TxId` | `RJCT AM05` for the second | One id space per sponsor |
| A 35-character `EndToEndId` and a 140-character `Ustrd` | `ACSC`, and `INVOICE 123456` arrived as `INVOICE 12345` | The 175 bytes did not count the separator |

## Converted ids

Enumerating spellings and encodings took at least 25 times as long per payment and still missed conversions. Ids without a UETR are now printable ASCII.
That leaves the ids that earlier releases have settled, so a new payment is compared by content with their transfers. The comparison has to recognize those:

| Option | Verdict |
|---|---|
| Compare with all transfers, as for CSV | Single messages with equal amounts would withhold each other |
| A marker for the time of the upgrade | It expires, and its successor would make recent payments look old |
| **An origin before the fingerprints of each new payment** | Chosen: 8 bytes, no state. It also has the message type for camt.053, and the debtor agent |

The ledger marks a write whose fingerprints differ as a repeat, so an unchanged old document would have got `duplicate:` notes. A repeat under the same date is
therefore looked up and compared without the origin. `submit` reads the bank's writes since `CreDtTm` for each document with new text ids; a gateway does so once.
Not measured at a large bank.

## Indirect participants

| Option | Verdict |
|---|---|
| Always hash the debtor agent into the id | Changes the ids of existing documents, breaks a pacs.028 with only `OrgnlTxId`, and pays twice if a resend names the agent by `MmbId` instead of its BIC |
| **Hash it only after a conflict with another agent's payment** | Chosen. The conflict's record keeps the plain id from being applied later. A colliding payment takes three more round trips and settles after the rest of its document |

An id that an earlier release holds stays a conflict: that release may have rejected the second payment, and the bank may have paid it under another id since.

## A receiver's request

The history index could answer by sender and id, but that is a new operation of the ledger, the model and the SDK. The bank's feed already has each incoming
transfer with its fingerprints, so it is searched from `OrgnlCreDtTm`. At a large bank an old payment may not be found within the timeout; the answer is then `PDNG`.

## The reference

176 bytes would fit only ASCII. The limit is 456, which fits 140 characters of three bytes, and longer text is refused. Transfers with short references keep their size.
