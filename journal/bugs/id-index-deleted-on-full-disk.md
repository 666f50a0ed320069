# A full disk deleted an intact id index

**Found by** a model's review of the libraries' error codes.

**Showed as.** With `ENOSPC` on every write, the index was deleted and a known id was `index_behind`.

**Cause.** All but four SQLite codes counted as damage, and a full disk is also reported as `SQLITE_IOERR_SHMSIZE` or `SQLITE_IOERR_WRITE`.

**Fix.** Only what a rebuild removes is damage: corruption, a wrong schema or type, and a failed read. SQLite reports both
a write-protected file and a damaged version byte as read-only, so opening first asks the system for write access.

**Test.** `count_no_failure_of_environment_as_damage`, which failed before the fix. `hide_no_id_after_damage` now also flips the version bytes.
