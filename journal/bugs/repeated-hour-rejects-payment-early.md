# A local deadline in the repeated hour was taken an hour early

**Found by** an independent model testing release 0.4.

**How it showed.** In Berlin, at the second 02:20 of 31 October, a deadline of 02:30 gave `RJCT TM01`.

**Cause.** Every deadline was resolved to its first instant.

**Fix.** A repeated or skipped deadline has two readings. One before `CreDtTm` is dropped. Otherwise the payment is refused after the first, and rejected after the last.

A local `CreDtTm` in that hour keeps its first instant. The later one is in the future for an hour, and a choice by the clock would give one message two dates, the later of which can be above the horizon that keeps it from being paid again. The early date can only cause a refusal or `too_old`, which are not final.

**Test.** `reject_only_after_both_readings_of_a_repeated_or_skipped_local_time`.
