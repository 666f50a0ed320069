# The ledger links a payment to its end and its return

**Problem.** Returns were a convention of the SDK on ids that any write of the bank could take, and an expired end was found by scanning the feed.
Models testing release 0.4 made a customer's payment count as a return, blocked returns with 59 rejections or one tombstone, and timed out every call about a
transfer that had waited during 400,000 others.

**Constraints.** The id index is a function of the history alone: look-ahead, replay and import build it without knowing the rules of a block. A gateway of
release 0.4 must decode its feed and every result, and must see the returns of a newer one.

## How the index learns of a link

These were compared by reading; only the last was built.

| Option | Against it |
|---|---|
| Index every end and return | Changes `ids_root` for segments that rules 4 have already indexed |
| A flag in the manifest, set by the activation | A new file format, and look-ahead would need the activation's position |
| A new field or tag on the end and the return | Release 0.4 could not decode its feed |
| One marker per segment | Needs a flag in the segment summaries, and a second marker where one ends a segment |
| **A `Link` record before each end and return** | One more record of about 32 bytes, and one more entry of 18 bytes in the id index. An answered payment has four records instead of three |

A link is in no feed, so no older client meets it. It precedes its record, so it enters the id index no later than that leaves the state; after it, a segment
boundary would leave a gap. Its id is a hash of the kind, the payment with its record index, and the credited bank, under the operators' bank id, where no member can write.
The record index keeps a reused id apart, and the bank keeps a third bank's false return from taking the slot.

## Returns across both schemes

A random id for new returns would have been simplest, but release 0.4 would then not see them. So every client still takes the first unused attempt, and under rules 5 the ledger also refuses a
second return, with `already_settled`, which 0.4 decodes. Only if the first 336 ids are taken does a client draw a random attempt. For a payment from before the activation, whose
index the client takes from the epoch proofs, it follows the whole chain, in rounds that grow fourfold. Bisection was rejected: other writes can take ids out of order.

A gateway of 0.4 and a new one raced to return 100 payments on real processes: on 0.4 replicas, after rejections, across the activation and after expiry. Each was returned once, and all four gateways named the same return.

## Who compares a return with its original

Not the ledger: it cannot read a record that has left the state, and a hash of every transfer's terms would double the id index. The receiver does, with point reads that rules 5 price at 1/25 of a query.
A deadline per page was rejected, because an outage would turn honest returns into unverified ones. Charging a sender for the time during which it has any query in flight was rejected,
because a steady trickle would exhaust that. Each query now costs its sender the larger of its price in the ledger and its latency over the client's parallelism.
32,000 scattered returns delayed the feed by 0.3 s instead of 39 to 66 s.

## Ids of keys without `pay`

A second space of ids would have split look-ups and retries between a bank's keys. Instead such a key needs a UUIDv7: the only payment ids that can be known in advance are UETRs and hashes.
A notice whose derived id is taken goes out under a new one, since it moves no money.
