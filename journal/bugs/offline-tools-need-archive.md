# A backup and a view reset needed the archive

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the archive's mount dead or hung, `backup create` and `view-reset report` failed or blocked.

**Cause.** Opening a stored state listed the archive, to check its format versions.

**Fix.** Only the audit and the archive's commands check them. A backup reads the archive only for a segment that has left the state, and skips its check of the location if the archive does not respond. The reset never reads it.

**Test.** `create_a_backup_while_the_archive_cannot_be_listed`. A hung mount was tried only with the tester's script.
