# A change of the replicas overwrote the files of a forked observer

**Found by** an independent model testing release 0.4.

**Symptom.** An observer with the alarm `fork` rebuilt its state at the next change of the replicas, and with it the only record of a dropped transfer.

**Cause.** A transfer recognised a fork only in sealed segments, and took one in the open segment for a divergence.

**Fix.** Every transfer now checks that its target extends the stored state before it overwrites that: by the record count, by the downloaded segment, and, if the target has expired that segment, by its table of resets. A durable marker of the alarm was considered. It would miss a replica that was stopped during both the reset and the change.

**Test.** `keep_dropped_records_that_are_all_in_the_open_segment`. It replaces `replace_dropped_records_that_are_all_in_the_open_segment`, which asserted the overwriting.

**Cost.** One more hash of at most one segment per transfer.
