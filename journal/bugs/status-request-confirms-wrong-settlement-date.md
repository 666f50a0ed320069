# A pacs.028 confirmed the UTC date of a payment, and not its business day

**Found by** an independent model testing release 0.4, in a network whose time zone is not UTC.

**Cause.** The comparison formatted the block time in UTC.

**Fix.** It uses `get_business_date`, as the statements do.

**Test.** `confirm_only_the_business_day_of_the_settlement`.
