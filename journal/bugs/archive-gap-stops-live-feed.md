# A record that named a gap in the archives stopped a live feed

**Found by.** An independent model testing release 0.4.

**How it showed.** After the end of a transfer whose write no archive had, the other bank's feed and inbox answered `history_unavailable` for good.

**Cause.** An unreadable linked record failed the whole page.

**Fix.** It is an error of its event alone. Only a ledger that answers nothing fails the page.

**Test.** `processes/returns.rs`: `deliver_records_whose_originals_no_archive_has`.
