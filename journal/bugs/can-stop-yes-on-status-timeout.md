# `can-stop` said yes for the only holder of a segment when a status query failed

Found by an independent model tester of the operator's tools.

**How it showed.** Replica 6 was refilling from replica 0, the only holder. A pause of 5 s of either ended `can-stop --wait` for
replica 0 with yes, although the answer was no before and after.

**Cause.** An unreachable replica counted as holding nothing and lacking nothing, and the wait ends at the first yes.

**Fix.** An unreachable replica counts like any other without a listing: it may hold and may lack any segment. Telling a timeout
from a refused connection would have left the same wrong answer during a restart.

**Cost.** While a replica is down, the answer is no for the holder of a segment that fewer than f+1 others plus `--spare` have
verified, even if the replica that is down had no gap. The error names that replica.

**A replica that is already stopped** gets no as well while a peer lacks a segment that too few others hold. A later review questioned that, and it stays: the replica may be
restarting, and its disk may have the needed copy, which a yes would release for replacement.

**Tests.** The cases with `Unreachable` in `assume_the_worst_of_an_archive_that_is_not_listed_or_not_ready`.
