# A deadline with an offset was moved by a day

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** In a UTC network, a payment settled 20 hours after its `RjctTm` `08:00:00+09:00`. Open windows west of UTC were refused.

**Cause.** The fix of [the wrong business day](iso-time-on-wrong-day.md) preferred the occurrence within the business day even when the
literal reading was earlier.

**Fix.** The earlier reading refuses, and the refusal says that there are two. The occurrence within the day is dropped if it leaves no
time to settle.

**Cost.** A deadline in UTC that falls on the next UTC date is refused in a network west of UTC; it must have the local offset.

**Test.** `settle_only_within_each_possible_window`.
