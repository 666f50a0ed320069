# A lossy reset missed the restrictions in the archives

**Found by** an independent model testing release 0.4.

**Symptom.** A key whose retirement was in all four surviving archives paid again after a reset from an older backup.

**Cause.** `report` searched only the state directory.

**Fix.** It also searches the archive, partial segments included, and each `--archive`.

**Test.** `keep_an_archived_restriction_and_end_a_scheduled_transfer`.

**Cost.** A replica without an intact state reads its whole archive. One with a state reads only the segments after it.
