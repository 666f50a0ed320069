# No alarm was raised while checkpoints were not stored

**Found by** reading the fix for [a slow archive](slow-archive-stops-wal-truncation.md), and reproduced in the simulator.

**How it showed.** A replica matched checkpoints and stored none. Its WAL grew while it was `ready` without an alarm.

**Cause.** Status and metrics showed only the matched checkpoint.

**Fix.** `checkpoint_not_stored` is raised 30 s after a match that no durable checkpoint has followed. The ordering stage raises it, because the recovery stage may be the one that hangs.

**Test.** `raise_an_alarm_while_no_matched_checkpoint_is_stored`.
