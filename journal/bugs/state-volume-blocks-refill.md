# A false `disk_space` alarm stopped the archive's refill

Found by an independent model tester of the state and its recovery.

**How it showed.** A state volume of constant usage raised the alarm, and no deleted segment was refilled on another volume.

**Cause.** Both directories were charged a day's growth of the history, and one flag gated the refill.

**Fix.** The state is charged only up to the retention, and only the archive's free space pauses the refill. The archive is still charged a whole day: it may share the state's file system, and its export may stop.

**Tests.** `refill_whatever_the_free_space_of_a_separate_state_volume`.
