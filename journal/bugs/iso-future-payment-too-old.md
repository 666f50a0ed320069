# A future-dated payment never settled when it was sent again

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A payment was refused until its start time. Sent again then, it was `too_old` for ever.

**Cause.** Its write is dated by `CreDtTm`, which the bank's horizon had passed in the meantime.

**Fix.** The refusal says to resend with a new `CreDtTm`. The id index answers if the payment was made in the meantime.

**Tried and undone.** A payment that was `too_old` was sent again under the current date if the id index seemed to show that its id
was unused. That overrode the horizon, the only guard that outlasts every index, and testers broke it seven times:
[twice](iso-redating-ignores-omissions.md) [early](iso-redated-payment-unconfirmable.md), and then
[with a double payment and three more](confirmed-repeat-paid-after-redating.md). Each repair would have been another condition on the override.

**Rejected.** Dating the write by its start time would pay again what an earlier release paid under `CreDtTm` and the index has
pruned. Nor would it help: the start of a settlement day is behind the horizon by the morning.

**Cost.** The unchanged message stays `too_old` once the horizon has passed it, as in format version 2.

**Test.** `settle_a_future_dated_payment_once_when_it_is_resent_as_advised`.
