# `backup restore` ignored `unarchived`, and the next backup deleted the last copy

Found by an independent model testing release 0.4.

**How it showed.** After the loss of all state volumes during an outage of the archives, saved transfers were in no backup, state or archive. Separately, `unarchived` could hold segments without their details after a restart.

**Cause.** A restore copied only `state`. A backup removed whatever had left the state directory, without asking whether the archive had it. Details could leave that directory before their segment.

**Fix.** A restore gives the archive those segments and details. A backup keeps them until the archive has verified copies or has pruned them, and takes their details from either directory. Details move only after their segment.

**Tests.** `keep_an_unarchived_segment_until_the_archive_has_it_and_restore_it`, `back_up_the_archived_details_of_a_segment_that_awaits_the_archive`.
