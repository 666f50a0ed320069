# A bank with a fast clock got `throttled` for a look-up

**Found by** reading, during the fix of [a `not_found` that was not final](not-found-not-final.md).

**Shows as.** If the bank's clock is ahead of the ledger by more than the call's timeout, a look-up of an unused id ended as `throttled`, which advises a retry that cannot succeed. Writes and found ids are not affected.

**Why no read can answer.** Let the bank's clock be `s` ahead, with `s` above the timeout, and compare two runs. In the first, the id was never sent. In the second, another process signed a request
with it, which has just expired by that clock and which the network still holds. No replica has seen that request, so the look-up gets the same replies in both runs. In the second run the request
can execute for another `s`, which is after the call has ended. A final `not_found` would be false there, so it cannot be given in the first run either. `throttled` means unknown, which is true in both.
Only a write can make the two runs end alike.

| Option | Verdict |
|---|---|
| Wait beyond the timeout | Breaks the promise that calls end by it |
| Let the look-up cancel all requests that expire before its time | One machine with a fast clock would cancel the valid requests of the bank's other machines |
| Let the look-up cancel only its id | That is `CancelId`. As a side effect of a read, it would reject a payment that is merely on its way |
| Let a retry wait only for the start of the first look-up | Requests that expired between the two calls could still execute |
| Sign expiries by the ledger's time | The first request of a process, and any older client, does not know it |
| Give `not_found` if this client has signed no request with the id | Another process of the bank, or this one before a restart, may have; those are the cases in which a look-up is used |

**Fix.** No safe `not_found` exists, so the call fails with an error that names the cause: `OutcomeUnknown::ClockAhead` in the SDK, and `clock_ahead` in the gateway (503), `lookup` and result files.
`CancelId` gives a final answer at once.

**Test.** `name_the_clock_when_it_is_ahead_by_more_than_the_timeout_of_a_lookup`. It replaces an expected failure that asked for `not_found`, which the argument above shows to be unsafe.
