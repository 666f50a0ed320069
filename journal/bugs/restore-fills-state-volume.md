# A restore filled a state volume of the documented size

Found by an independent model tester of the operator's tools.

**How it showed.** After an outage beyond the retention, `backup restore` failed with a full volume, and the replica then did not start.

**Cause.** The backup was copied beside the expired state.

**Fix.** If the copy would take over half of the free space, the restore verifies the backup, archives the expired segments and removes the expired files first. It refuses, with nothing removed, if that would not be enough.

**Cost.** In that case the backup is read twice, and an interrupted restore leaves a state that needs peers or another restore.

**Tests.** `restore_a_backup_within_the_volume_of_an_expired_state`.
