# An id index that was being updated during a lossy view reset was rebuilt without end

**Found by** an independent model tester of the operator's tools.

**Showed as.** A command never returned, whatever its `--timeout`, and kept recreating its index file. A gateway runs the same updater.

**Cause.** An update read the end of the history once, and anchored every rebuild to it. After a reset had dropped that block, each verification retired the new index.

**Fix.** An update starts again, with a new range, reset number and predecessor, whenever the index has lost what it appended.

**Rejected.** Reading only the range again would keep a predecessor that was compared with the dropped history.

**Test.** `finish_an_update_whose_range_a_reset_has_dropped`.
