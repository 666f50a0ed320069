# Some titles that name a period are refused (open)

**Found by** an independent model tester of the [fix for rescheduled dates](csv-rescheduled-date-paid-now.md). That fix caused it.

**Shows as.** `Smart Move Ltd payroll, period: A to B` and `Period covered: A to B` refuse the file while B is in the future. Nothing is sent.

**Cause.** `move` and `delay` count as rescheduling verbs anywhere in a title, and a period's label counts only directly before the dates.

**No fix was tried.** The earlier fix stays, because paying early is worse than a refusal that names the title.

**Test.** `accept_period_after_a_name_with_a_rescheduling_word`, an expected failure.
