# A date that 0.4 had paid as an id was paid again after a conversion

**Found by** an independent model testing this version's fixes.

**How it showed.** `2027-01-05` was paid again as `5-Jan-27` under a new date, and three other ids without a letter likewise.

**Cause.** 0.4 stored no digest for them, and such rows were not compared with plain ids.

**Fix.** They are compared with each id that may be a date or a rounded number, and the other originals of a number are tried by their hashes. A long integer counts by its first 15 digits, and `Feb-27` matches a day number.

**Test.** `find_a_conversion_in_either_direction`.
