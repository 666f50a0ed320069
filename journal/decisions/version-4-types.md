# The shared types of version 4

## Problem

Streams, the replicas' id index, epochs, payment details and the scheme's controls all extend the same enums, tables and summary, side by side and in one format version.
The reset records and the confirmed time showed what collides: tags, the order of new tables, and fields of `StateSummary`.

Declaring all types in code first was rejected. Every `match` would need arms that do nothing, and a feature that is not finished would leave tags that decode but have no rule.
So this page fixes the shapes, and each type lands with its first user. The id index, payments, epochs, routes and controls have since been built, and their own entries list what differs from this plan.

## What exists

| To add | Do |
|---|---|
| A change of an existing operation | A field of `RuleSwitches`, and the same rule in `model` |
| An operation, command or query | An arm of `Operation::get_min_rules`, so that it stays malformed in stored blocks |
| A table | Append it. Empty trailing tables change no root and no manifest |
| A value that is constant in an epoch | A field of `EpochConfig` or `Committee` |
| The end of something that was pending | An end record under its id (`end-records.md`) |
| A message for one wire version | Test `Peer.format_version`; see `rolling-upgrades.md` |

## Tags

A tag stays below 128, where the prefixes of a write begin.

| | Id index | Payments | Membership | Controls |
|---|---|---|---|---|
| `Command`, `Operation`, `GovernanceAction`, `ActivityQuery`, `Event`, `Detail` | 30 to 39 | 40 to 59 | 60 to 79 | 80 to 109 |
| `ResultCode` | 81 to 84 | 85 to 99 | 100 to 109 | 110 to 127 |

## Shapes

| Type | Shape | Why |
|---|---|---|
| `StateSummary` | Gains `ids_root: Option<Digest>` and `seal: Option<Seal>`. If both are absent, root and stored bytes are today's. Otherwise the root hashes today's root and both options under a new domain | Old certificates and receipts verify, and neither feature waits for the other |
| `Seal`, `EpochProof` | Built; see `epochs.md`. `Committee::find_committee` is the look-up by epoch | Each epoch has its own range of heights, so the order of stored state is unchanged |
| Details in a write | An optional prefix with tag 130, beside the terms digest: up to 8 KiB that the ledger never parses | A plain transfer gains no byte, and transfers, offers and returns share it |
| Details in a record | A prefix with tag 131: their hash and length | The bytes lie in one file per segment, which `archive` refills and exports, and which a leaving replica must hand over. Built, with an offset too; see `payment-details.md` |
| `id_used` | A result whose detail is the record index | Built, with the action `ImportIds` (30) and `wrong_import` (82); see `replica-id-index.md`. Execution needs no record. The SDK reports it as unknown until an archive query has given the outcome |
| A payment's key | `(debit_bank_id, id)`. A return's id derives from the original's record index | The id index then excludes a second return. Built, with an attempt number |
| A bank's frame | Built without a tag: one byte of the nonce names the relayer. `BankMessage` has `Redirect` and `Forwarded` | See `relay-budget-and-one-timeout.md` |
| Peer frames and queued inputs | `EpochStage` discards another epoch's | Streams belong to one engine, so they need no epoch of their own |
