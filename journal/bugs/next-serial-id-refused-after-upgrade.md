# The next id of a series was refused after the upgrade

**Found by** an independent model testing this version's fixes.

**How it showed.** After 0.4 had paid `2027-0001`, the CSV row `2027-0002` with equal accounts and amount refused its file. So did `2026-12-10` after `2026-12-09`.

**Cause.** An id that may be a date matches any id with another digit mask, and 0.4 stored no mask for such ids.

**Fix.** The hashes of the 31 ids before each such row recover that mask. A row of 0.4 is then treated as one of this release would be.

**Test.** `pass_the_next_id_in_the_shape_of_a_date_after_release_0_4`.

**Open.** For a week after the upgrade, a file is still refused for a long integer that ends in zeros, which may be any id rounded (`pass_the_next_long_integer_that_ends_in_zeros_after_release_0_4`), and by reading for a date whose month has changed.
