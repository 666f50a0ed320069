# A partial posting of an unknown hold exited with 3 for ever

**Found by** an independent model tester of the clients. A retry loop never ended. The same report has the missing JSON of a usage error, which is a bug of its own.

**Cause.** The command needs the hold's currency to parse the amount, and reported the hold's absence as a failed read.

**Fix.** If the posting's own id has moved money, the currency comes from that movement. Otherwise the posting is sent in any currency, so its rejection is
recorded. The ledger checks the currency, so a hold that appears meanwhile cannot be posted with a rescaled amount.

**Test.** `reject_a_partial_posting_of_an_unknown_hold_for_good`.
