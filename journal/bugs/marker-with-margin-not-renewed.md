# A marker that was written with a retry margin could miss its renewal

**Found** by reading, and not reproduced.

**Cause.** A week's marker was renewed by a repeat just above the horizon. After a retry it was dated up to 256 s above that, so a later repeat left no record while the ledger was quiet.
The id index could then drop it before the later rows were seven days old, and their plain conversions were paid again.

**Fix.** A marker's id has the hour instead of the week, so none needs a renewal, and `renew_markers` is gone. Only a file's new rows write markers.

**Cost.** A file looks up 194 ids instead of 80. On a pruned history it looks up two per row for each marked hour instead of week.
Files with convertible ids are [faster](../decisions/converted-ids.md#time), and make other files read for eight days instead of three weeks.

**Test.** `share_no_marker_with_a_submission_of_an_hour_before`.
