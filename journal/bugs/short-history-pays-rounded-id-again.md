# A gap in the archives, or a short history, paid a rounded CSV id again

**Found by.** A tester, on real processes.

**How it showed.** `12345678901234521` and `SEPT2` were paid. With one earlier segment missing, `12345678901234500` and `2-Sep` were paid too.

**Cause.** Without the week's records, only marked ids counted as possible originals. A plain id leaves no marker. The fallback also read only the state, and so missed the archived rows of 0.4.

**Fix.** Without those records, a row passes only if the id index shows that it is new. So a convertible id is refused, except a zero-padded integer whose number is unused.
On an upgraded network the fallback reads back to the last recorded search or to the pruned segments, and a gap before those stops the file.

**Cost.** On a history of under seven days, a bank's first convertible id needs `--new-payments` too, as its second did.

**Open.** A row of 0.4 in a pruned segment is not found. A refusal would hit every file with text ids on such a network, for good. A gap in a pruned history was [fixed later](gap-taken-for-pruned-segment.md).

**Failed attempt.** A bisection for the first unpruned segment assumed that reads fail up to one point. A pruned segment without a record of the bank can be read, so the search now reads backward.

**Tests.** `refuse_a_conversion_of_a_plain_id_whose_record_is_deleted`, `refuse_a_conversion_of_a_row_of_release_0_4_in_a_gap_of_the_archives` and `refuse_a_conversion_of_a_row_of_release_0_4_after_the_pruned_segments`.
