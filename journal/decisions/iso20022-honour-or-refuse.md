# ISO 20022: honour it or refuse it by name

## Problem

The reader flattened a transaction, picked the paths that it knew and skipped the rest. On a running
network the release answered `ACSC` to a `COVE` announcement (and then `RJCT AM05` to its cover), to
`INDA`, to a `COPY`, to a `FrTm` three hours ahead, to a `RjctTm` an hour ago, to a non-member's BIC
beside `MmbId` 004, to `100<x/>5` and to two `Ccy` attributes. It dropped a pacs.004 beside a payment.

## Finding what would be skipped

| Option | Result |
|---|---|
| A list of dangerous elements | The next unknown or misplaced element is skipped again |
| Validation against the XSDs | 5 of 14 public samples are invalid or not standard, in ways that do not matter here, and each version needs its schema |
| A table of allowed elements, as the union of versions and without order (chosen) | All 2,921 leaf paths of pacs.008.001.08 and pacs.009.001.08 are known to it. The 13 samples that parsed still give the same ids, amounts and references |

Subtrees that cannot change the settlement, such as addresses, are not spelled out. Elements of later
versions were added without their schemas at hand; a missing one causes a refusal, not a payment.

## How to say no

- Refusing the whole document hides that an earlier submission was paid, and lets one future-dated
  payment block a batch. It remains for documents that cannot be read unambiguously.
- `RJCT` must be final, so it cancels the id. That takes the UETR from the cover, and from tomorrow's resend.
- Chosen: a refusal sends only a look-up. If the stored write is this payment, its outcome is the
  answer; otherwise the status is `PDNG` with the element's name. Of twelve test files that the
  release had paid, nine were `ACSC` again after the upgrade, three (the pacs.004, the mixed content and the
  repeated attribute) were refused whole, and no balance changed.

Only `RjctTm` and `XpryDtTm` reject, because they ask for it. Holding a payment until it is due would
need a durable queue in the gateway, which has none.

The cost: 9 of the 14 samples are correspondent-banking messages with `INDA`, and are now refused.
Settling them would pay a second time beside the entry in the agent's books.

## The time zone

The release took a date as begun once it had begun anywhere, 14 hours early for a network in UTC.
The zone is now an IANA name in the genesis file. A POSIX rule there would be independent of the
build, but could not follow a change of law; the host's database would differ between gateways.

Adding it to an existing genesis file would change the fingerprint, so those banks name the zone in
`bank.toml`. West of UTC that would make the `created_at` of an old file later, above the horizon that
protects its expired id. So a bank's setting only ever makes `created_at` earlier.

## Clearing-system ids

The directory has BICs and member ids only. Reading any `MmbId` as a member id pays the wrong bank.
Trusting a system whenever the sender's own number equals its member id is nearly right, but short
national codes coincide: a random numbering has one fixed point on average. Nine-digit routing
numbers do not, so the rule applies to `USABA` alone. Other systems need directory entries of their own.

## Deadlines

At first a deadline was checked only at submission. With the replicas paused for 7 s, a payment settled 4 s
after its `RjctTm`. A new ledger operation could guard each payment, but needs a rule, a result and a model.
Voters already check a request's `expires_at` against the block, so the SDK now caps it at the document's
next deadline. That stops the document's other payments too, so a second pass sends them and rejects the late one.

## Not solved

The owner of a credited ledger account is not compared with the agent, because a bank cannot read it.
