# The refusal of a statement took several timeouts

**Found by** an independent model tester of the [search for the earliest start](statement-advice-skips-archive.md). That fix caused it.

**Showed as.** With a timeout of 10 s, the refusal took 21 s at round trips of 200 ms.

**Cause.** Each of about 50 queries had its own timeout.

**Fix.** They share one, and the earliest start that was served by then is named. The search halves the logarithm of the age, so its first steps are not spent on the decades since 1970.
The test of the exact start now has a timeout of 120 s for the whole search, and `find_the_exact_start_within_64_queries` bounds its steps.

**Cost.** On a slow link the named start is later than necessary.

**Test.** `end_the_search_for_a_start_at_the_timeout`.
