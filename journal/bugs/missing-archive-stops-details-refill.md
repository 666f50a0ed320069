# While the archive was unmounted, retained payment details were not refilled

Found by an independent model testing release 0.4.

**How it showed.** After 45 s the replica had verified nothing.

**Cause.** Each second, the failed move of an expired file ended the passes of the check.

**Fix.** An error of the archive postpones only that move, and an unavailable archive holds nothing for a retained segment.

**Tests.** `refill_retained_details_while_the_archive_accepts_no_file`.
