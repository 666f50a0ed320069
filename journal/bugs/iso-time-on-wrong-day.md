# A time with an offset was put on the wrong business day

**Found by** an independent model tester of the file formats.

**Symptom.** In Sydney, `2027-01-09` with the `RjctTm` `14:00:00Z` was read as 01:00 on the 10th, and a late payment settled. West
of UTC a `FrTm` started a day early.

**Cause.** The business date was joined with the time and resolved at the time's offset.

**Fix.** The time is its occurrence within the business day. A sender in another zone may mean the literal reading, so a start
waits for the later of the two, and only the later makes a rejection final.

**Rejected.** Using only the occurrence within the day would pay a New York bank's `22:00-05:00` a day early in a UTC network.

**Test.** `assign_a_time_with_an_offset_to_the_business_day`.
