# Banks' issues that stay open

Each has an expected-failure test. No option below was built; the argument rejects it. [Converted ids](converted-ids.md) and [the final 404](final-not-found.md) have their own entries.

## The first encryption key derives from the signing key

A bank's machines may share only the signing key, as release 0.4 documents, and each must read details. Whatever they can compute from it, its thief can:
the thief has the same file, signs the same queries and gets the same answers, so no program can tell the two apart. A key that the ledger or the replicas hand out is no exception. Every fix therefore needs a second secret on each machine, and breaks the machines that lack it.

| Option | Why not |
|---|---|
| A random first key | The bank's other gateways cannot read what arrives until someone copies the file, and the loss of one disk loses those details for good. A 0.4 gateway still publishes the derived key if it starts first |
| A random key only when the signing key is generated | The file lies beside the signing key with the same permissions, so it gains little, and a machine that gets only the signing key fails as above |

A bank that can distribute a second secret gets the full gain from `payment key rotate` before its first payment.

## A recall is delivered twice beside a 0.4 gateway

Release 0.4 derives a notice's id from the payment, the kind and the reason. Its resend of `C-1` and its new `C-2` differ only in their ciphertext, so the ledger answers both alike.
If the new gateway took that id, 0.4 would acknowledge `C-2` and never deliver it. A notice moves no money and both copies have one `CxlId`, so the duplicate is the smaller error.

No change of this release avoids both errors. The replicas cannot read details, and the ciphertext is random, so the two requests of 0.4 are indistinguishable to them in any state that a new gateway can prepare: both are recorded, or neither.
A new gateway without the secret sees as little in the other order. Only the receiver can compare, and it cannot look up another bank's ids, so its inbox would have to read its feed back to the payment for each notice of 0.4. Its feed would still have both.

## A camt.056 stays `PDNG AM05`

The marker of a payment that 0.4 rejected has no fingerprints, so nothing shows that the recall does not mean it. For several rejected payments, a marker for each would work, but every recall and
status request would read them all, and any fixed number leaves the same case. The recall is refused with its cause, and `payment recall` sends it.

## Equal ids in pain.001

| Option | Why not |
|---|---|
| Hash the customer into the id after a conflict | A 0.4 gateway rejects that payment finally, so the bank may pay it again; [branches](../bugs/old-gateway-rejects-paid-branch-payment.md) showed that. A customer also has no one spelling, so a resend with another name or account format would be paid twice |
| Hash the position of a `NOTPROVIDED` transaction | A resend without an earlier transaction gives each later one the id of another. A single one must keep its released id, so it would be paid again |

Both are refusals that name their cause, and a UETR avoids them.
