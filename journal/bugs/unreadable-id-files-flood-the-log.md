# Unreadable id files flooded the log

**Found by** an independent model testing execution's wait for files.

**Symptom.** With truncated id files on all replicas, one logged 2,678 lines in 20 s.

**Cause.** Execution repeats the look-ups of a block while it waits, and each failed read logged a warning.

**Fix.** A partition logs one read error until it is repaired, and a block logs its wait once. The same run logs 36 lines.

**Test.** `log_one_read_error_until_the_file_is_repaired`.
