# An id index that was being updated during a lossy view reset was rebuilt without end

**Found by** an independent model tester of the operator's tools.

**Showed as.** A command never returned, whatever its `--timeout`, and kept recreating its index file. Of 14 gateways that started around a reset, 3 looped and answered no look-up of an expired id; with the fix, none did.

**Cause.** An update read the end of the history once, and anchored every rebuild to it. After a reset had dropped that block, each verification retired the new index.

**Fix.** An update starts again, with a new range, reset number and predecessor, whenever the index has lost what it appended.

**Rejected.** Reading only the range again would keep a predecessor that was compared with the dropped history.

**Limit.** A command whose read reaches beyond the shortened history ends once with `index_behind`, as 3 of 14 did.

**Test.** `finish_an_update_whose_range_a_reset_has_dropped`.
