# A substitute id index pays an old id again

**Found by** an independent model tester of the id index.

**Showed as.** An id was paid, and its segment pruned nine days later. With the index's volume full, the id was paid again under a later
date, although the intact index had it.

**Cause (by reading).** After a failed write the store continues in the next directory. That index is built from the archives, and skips
a gap that is older than seven days.

**State.** Open; no fix was tried, and there is no test. Searching the first index as well would cover it.
