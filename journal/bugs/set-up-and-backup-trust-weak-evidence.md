# Four checks of the operator's tools trusted weak evidence

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `replica init` erased a used WAL beside an `unfinished` file | The marker alone counted as proof that nothing had voted, but an earlier release or a copied directory keeps it | Every valid sector of the WAL must be the append with which a creation starts | `refuse_to_repeat_an_unfinished_init_once_the_replica_has_run` |
| An audit from genesis failed for a new backup | Expired segments stay in the state directory for 2 s, or while the archive is slow. They were then in neither the backup nor the archive | A backup includes them. A store that was exported before the backup gets an error that says so | `replay_a_new_backup_from_genesis_while_expired_segments_await_the_archive` |
| `backup create ../mnt/backup` wrote beneath a missing mount | The marker was named by the destination's spelling | There is one marker per mount point, and every destination is resolved and checked against all | `refuse_a_backup_and_an_export_without_their_volume` |
| An edited marker was ignored, or refused every start | Its bytes were compared as they were, an invalid one counted as absent, and `/` has no parent to differ from | The path is trimmed and resolved. An invalid marker still shows that a volume is required | `refuse_a_missing_mount_however_the_marker_was_edited` |
