# A bank with a fast clock gets `throttled` for a look-up (open)

**Found by** reading, during the fix of [a `not_found` that was not final](bug-not-found-not-final.md).

**Shows as.** If the bank's clock is ahead of the ledger by more than the call's timeout, a look-up of an unused id ends as `throttled`. Writes and found ids are not affected.

**Why it stays.** With a clock that is `s` ahead, a request that has just expired for the bank can execute for another `s`, and may come from another process. Within a timeout
below `s`, `not_found` could therefore be false.

| Option | Verdict |
|---|---|
| Wait beyond the timeout | Breaks the promise that calls end by it |
| Let the look-up cancel all requests that expire before its time | One machine with a fast clock would cancel the valid requests of the bank's other machines |
| Sign expiries by the ledger's time | The first request of a process, and any older client, does not know it |

The SDK now logs the cause. `CancelId` gives a final answer at once.

**Test.** `answer_a_lookup_while_the_clock_is_ahead_by_more_than_the_timeout`, which is expected to fail.
