# Two simultaneous returns both claim to be the first

**Found by** an independent model's run of the record check. It is open.

**How it showed.** Two calls through one gateway, 0.5 ms apart, got the same return with `is_repeat: false`. The money moved once. A script showed it for about 1 of 1,000 payments, and for 3 of 900 with release 0.4.

**Probable cause.** `send_return` derives the id from the payment and takes `created_at` from the clock, so two calls that read one time send the same write.

**Not tried.** Strictly increasing dates within a process would cover one gateway, but not two.
