# A withdrawn state filled its volume after a lossy view reset

**Found by** an independent model tester of the operator's tools.

**How it showed.** A replica whose damaged state was newer than the plan exited with ENOSPC at every start.

**Cause.** Only files before the target counted as unneeded, and the dropped ones lie beyond it.

**Fix.** If space is short and `checkpoint.withdrawn` is beyond the target, a load removes the files beyond the target. With enough space they stay, because they may be the only record of the dropped transfers.

**Test.** `remove_the_dropped_files_of_a_withdrawn_state_only_if_space_is_short`.
