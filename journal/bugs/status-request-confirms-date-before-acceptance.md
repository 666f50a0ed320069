# A pacs.028 confirmed the date of an offer that settled after midnight

**Found by** an independent model testing release 0.4.

**Cause.** The comparison used the time of the payer's write, also for an offer or a queued transfer.

**Fix.** If the write does not decide the date, because it is queued or within 60 s of midnight, the record of its end is read.

**Test.** `confirm_only_the_business_day_of_the_settlement`.
