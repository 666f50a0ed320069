# `disk_space` ignored payment details

Found by an independent model testing release 0.4.

**How it showed.** Payments filled a fifth of a volume in 10 s without an alarm.

**Cause.** The prediction used `history_bytes`, and the backlog of a slow archive counted only segments.

**Fix.** The growth of the state and of the archive, the backlog, and the alarm for a slow archive all include details.

**Tests.** `count_details_in_the_growth_of_the_archive`.
