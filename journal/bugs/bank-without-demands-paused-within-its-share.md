# A bank without demands was paused within its share

**Found by** an independent review of the changed tests. A regression of 6a3e11e8.

**Cause.** The tolerated excess included two grants of the bank's own last demand. A bank that sent the same units without a demand had only 16 KiB and 10 ms of the link, where release 0.4 tolerated 64 KiB.

**Fix.** The tolerance is two of its own grants or of the last grant for any backlog within 2 s, whichever is larger. A flood gains nothing by that, since a demand already gave it as much.

**Test.** `pause_no_bank_that_sends_its_share_without_demands`, which was an expected failure. It was not run on real processes.
