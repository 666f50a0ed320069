# The previous release called a new backup malformed

Found by an independent model tester of the operator's tools.

**How it showed.** Its `audit` of an upgraded replica's backup failed with "malformed record", which reads as a corrupt history.

**Cause.** Rules version 3 raised the version of `identity`, but not that of `state/checkpoint`. A backup has no `identity`.

**Fix.** `state/checkpoint` is written with version 3, so the previous release names both versions. Versions 1 and 2 still open.

**Test.** `mark_backup_with_version_of_data_directory`, which also fails if only one of the two versions is raised again.
