# A future-dated payment never settled when it was sent again

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A payment was refused until its start time. Sent again then, it was `too_old` for ever.

**Cause.** Its write is dated by `CreDtTm`, which the bank's horizon had passed in the meantime.

**Fix.** If such a payment is `too_old` and its message is within the seven days that the id index covers, less an hour, it is
sent under the current date. The index then answers for an id that was used. Networks without archives are excluded.

**Rejected.** Dating the write by its start time would pay again what an earlier release paid under `CreDtTm` and the index has
pruned.

**Cost.** An older message stays `too_old`.

**Test.** `settle_a_future_dated_payment_once_after_the_retention`.
