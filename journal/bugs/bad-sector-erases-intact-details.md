# The repair of one unreadable sector erased up to 1 MiB of intact payment details

Found by an independent model testing release 0.4.

**How it showed.** After the repair most of the file was zeros, and `archive status` succeeded.

**Cause.** The copy skipped each chunk of 1 MiB that had an error, and the check continued behind it.

**Fix.** The copy skips only unreadable sectors and reports that. Every caller then withdraws the segment's verdict, which also voids a check in progress.

**Tests.** `lose_only_the_unreadable_sector_in_a_copy`.
