# Five bugs beside recent fixes (open)

**Found by** independent model testers of those fixes, at 7ec7d3e. No fix has been tried.

| How it shows | Cause |
|---|---|
| `Scheduled for Jan-26`, `Execute on Sep 5-27` or `pay on Mar 9-27` is paid at once, as in format version 2 | The [fix for past periods](bug-csv-past-period-title-refused.md): `is_started_month` checks one preceding word, and a range of days hides the reading as day and year |
| `Refund. Duplicate payment`, `Fee of Prof. Held` or `Maturity 2030-06-30` refuses a file | The [check of sentences and labelled dates](bug-csv-note-status-or-date-paid.md) |
| During resends, 12 of 101 payments with `RjctTm` 0.3 s ahead were rejected | `wait_for_read_budget` ignores the deadline |
| With 200 concurrent resend batches on a loaded host, another gateway answered `index_behind` to 6 of 19 payments | Probably queued writes execute during the [pause](bug-resends-block-new-payments.md) |
| An emptied replica and an unemptied one start 15 s before the approvers of a lossy reset; the first stops with `fork` | By reading, `choose_first_target` accepts one peer's checkpoint after its timeout, and that target then counts as the replica's own state |
