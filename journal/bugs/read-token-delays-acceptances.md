# One token's queries delayed another token's acceptances

**Found by** an independent model tester.

**Symptom.** A read token with 800 open status requests delayed acceptances by up to 13 s, against an answer timeout of 20 s.

**Cause.** The tokens shared two things. The SDK's queries in flight had one queue per kind. And the flood kept the bank's read budget exhausted, so that every look-up and query competed with its retries.

**Fix.** A free slot goes to the token that holds the fewest, and a token without one gets one at once. Each named token's queries are also paced to an equal share of 90% of the budget's refill, so no token's queries exhaust it.

Four replicas with a round trip of 60 ms on a loaded machine, one run each. An acceptance takes 0.4 s without the flood. The first build is a release build, the others are development builds.

| Build | Acceptances beside the flood, s | Status requests per second | Of those, timed out or throttled |
|---|---|---|---|
| Before | 0.4 to 5.1 | 108 | 9% |
| Fair queues alone | 0.4 to 3.3 | 107 | 8% |
| With the pacing | 0.4 to 0.5 | 90 | None |

**Cost.** Named tokens get 10% fewer queries at saturation, and half the burst. A single unnamed token and the SDK are not paced.

**Not fixed.** Look-ups are not paced, because only the ledger knows their cost. Neither are the bank's other processes.

**Tests.** `share_the_queries_equally_between_a_flooding_token_and_another`. With 60 threads it passed without the fix: their retries ran in step, and the budget refilled between them.
