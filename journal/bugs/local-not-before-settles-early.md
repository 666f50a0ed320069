# `--not-before` without an offset was read as UTC

**Found by** an independent model testing release 0.4.

**How it showed.** In a New York network, a transfer for two hours later settled at once.

**Cause.** Options used the parser of CSV dates.

**Fix.** An option refuses a time without an offset, as the gateway does: the business time zone may not be the user's either. `statement` reads one in the business time zone, like `day-statement`. The `--created-at` of a write stays in UTC, because it only identifies the write and must equal that of a CSV row or an earlier run.

**Test.** `refuse_a_time_without_an_offset`.
