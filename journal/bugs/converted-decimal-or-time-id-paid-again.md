# A long decimal number or a date with a time was paid again after its conversion

**Found by.** A tester, on real processes.

**How it showed.** `20270109.10` returned as `20270109.1`, and `2027-01-09 09:30:00` as `1/9/2027 9:30`. Both were paid again.

**Cause.** An id without a letter counted as keeping its digits if it had more than eight.

**Fix.** The limit is gone. Such an id keeps its digits only if it is an integer or two numbers above 12; any other matches every id with its accounts and amount. A row of 0.4 without a digest matches any id with a letter and two numbers, such as `9:30 AM`.

**Cost.** An id such as `2027-01-000123` now refuses a row of another series with its accounts and amount for seven days. Its own series passes.

**Test.** `find_a_conversion_in_either_direction` has the pairs.
