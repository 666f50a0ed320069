# Stores and backups of version 0.1 stayed world-readable

Found by an independent model tester of the operator's tools.

**How it showed.** A store with a `README`, a store that was only fetched from and a backup that was only restored kept mode 0644, without a warning. The pid file had the umask's mode.

**Cause.** Only the writing commands restricted modes, and they skipped a directory with any other entry.

**Fix.** `fetch`, `restore` and `audit` restrict them too. In a shared directory the segments become private. The pid file is at most 0644.

**Tests.** `make_old_stores_and_backups_private_at_any_use`.
