# A partial posting in another currency moved a rescaled amount

**Found by** an independent model tester of the ledger. A posting of 12.50 EUR that raced with the creation of a hold in JPY moved 1,250 JPY.

**Cause.** `PostHold` has minor units and no currency. The gateway compared the currencies in a separate read, and skipped that if no hold was
open or no amount was given.

**Fix.** The gateway and `hold post` send `PostHoldInCurrency`, which the ledger checks. A new field was not added to `PostHold`, because existing
programs build and decode that command; for the same reason the record has the old form. The gateway puts the currency in the terms digest, so a retry in another one is `id_conflict`.
Sending nothing while no hold is open was rejected: that answer would not be recorded, so it would not be final.

**Tests.** `post_a_hold_only_in_its_currency` in the ledger, and `refuse_a_posting_in_another_currency_than_the_hold` through the gateway.
