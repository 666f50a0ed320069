# Nothing watched the WAL's own disk

Found by an independent model tester of the operator's tools.

**How it showed.** With the WAL on a nearly full file system, there was no alarm, and the metric showed 60 GB.

**Cause.** The alarm covered the state and the archive. The metric measured their parent directory.

**Fix.** `disk_space` covers the WAL. `directory_free_bytes` has one series per directory, which the alert uses, and `disk_free_bytes` is their minimum.

**Tests.** `raise_the_alarm_for_a_full_volume_of_the_wal`, `measure_the_free_space_of_each_directory`.
