# Confirming a pacs.028

## Problem

A pacs.028 may state any subset of about twenty elements of a payment. The ledger stored the amount, the reference and one
digest over all parties. So a request with a settled id and another `OrgnlMsgId` or creditor was `ACSC`, unless that other payment
had been submitted and had left a marker. A payment that was lost before submission is exactly the one that a bank asks about.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `PDNG` for whatever cannot be checked | Nearly every request names its message, so none would be confirmed |
| Compare the existing digest | Works only if the request copies every party and all remittance information |
| Split its 64 bits among the elements | Five bits each would confirm 3% of wrong requests, and weaken the detection of conflicts |
| Keep the messages at the gateway | A second gateway or a new machine would answer differently |
| A marker beside each payment | Doubles the records, and is not atomic with the payment |
| **A 32-bit fingerprint per element, in the write** | Chosen. A request is confirmed if its fingerprints are a subset. With 12 stored, a wrong element passes with a probability of 3 in a billion |

A payment with 12 such elements takes 49 more bytes in the history and in the id index. Other writes are unchanged: the digest is
boxed, so an operation keeps its size, and only a write with a digest leaves the executor's fast path. Under callgrind, the ledger's benchmark with 409,600
plain transfers took 3,377 million instructions before and 3,379 million after. The executor's cost per ISO 20022 payment was not measured.

A mismatch is `PDNG`, not `RJCT`. A request may copy only part of a party, and a clerk who reads `RJCT` pays again.

A repeat in another message has other fingerprints, which a marker keeps. The gateway writes it when the ledger says `Repeat`. That
depended on the date alone, so a new `MsgId` under the old `CreDtTm` would never have been confirmed. Now other fingerprints make a repeat too.
