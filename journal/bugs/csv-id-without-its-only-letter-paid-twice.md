# `Č1001` was paid again as `1001`

**Found** as a suspicion, and reproduced.

**Showed as.** Both ids were paid with equal accounts and amount, although `A1001` is refused after `ČA1001`.

**Cause.** A spelling without a letter was exempt from markers and look-ups.

**Fix.** Only an empty spelling and a UUID are. `Č1001` and `1001` may be two invoices, but with equal accounts and amount that is as ambiguous as any other lost letter, and so refused.
Both are still paid from one file or with other terms, and so are `Č1001` and `Š1001`.

**Cost.** One look-up for each numeric id, as for other text ids, and one more marker and look-up for an id such as `Č1001`.

**Test.** `pay_no_id_again_that_has_lost_its_only_letter` fails without the fix.
