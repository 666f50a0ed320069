# A hold read as expired, and a transfer of its funds was finally rejected

**Found by** an independent model testing release 0.4.

**How it showed.** After a pause in which 48,000 holds expired, a bank read `hold_expired`, and its next transfer was `insufficient_funds`.

**Cause.** A block releases 4,096 expired holds, but a read reports the expiry by the time alone.

**Fix.** Under rules 5, a rejection that an unreleased hold could cause is `throttled` and not recorded while any awaits its release. Releasing all at once was rejected, because one block could then have millions of records.

**Test.** `reject_no_transfer_for_a_hold_that_has_expired_but_is_not_yet_released`, which fails without the switch.
