# `can-stop` counted a lagging replica as a holder of every newer segment

Found by an independent model tester of the operator's tools.

**How it showed.** A replica that had been paused since before the first segment made the third holder, and the answer was yes.

**Cause.** The last range of a listing is unbounded. Requiring a ready replica leaves the moment before it notices that it is behind.

**Fix.** A listing says how many segments the replica has reached, and it holds none beyond them.

**Tests.** `assume_the_worst_of_an_archive_that_is_not_listed_or_not_ready`.
