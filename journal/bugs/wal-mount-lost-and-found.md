# A WAL on its own ext4 file system could not be replaced

Found by an independent model tester of the operator's tools.

**How it showed.** After the loss of the WAL every start failed with `lost+found: Is a directory`.

**Cause.** The new WAL removed every entry of its directory.

**Fix.** It removes only the names that a WAL creates. The removal of the state's temporary files skips a directory, and a file that an export has removed first.

**Tests.** `replace_a_lost_wal_on_a_file_system_of_its_own`.
