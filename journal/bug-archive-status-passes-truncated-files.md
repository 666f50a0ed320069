# `archive status` passed an archive of empty files

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With 202 of 207 archived segments truncated to 0 bytes, `archive status` succeeded. The runbook then allows erasing the old disk.
- **Cause.** The pass after each listing only opened the files.
- **Fix.** It also reads their lengths. A file with fewer bytes than records is damaged, and is fetched again.
- **Limit.** A file that has lost only its end is found like any other damage, by the scrubber, a read or an audit.
  Until then the status is complete, as the expected failure `refill_a_file_without_its_end_before_the_archive_is_complete` shows.
- **Cost.** One `fstat` per opened file.
- **Test.** `refill_an_empty_file_before_the_archive_is_complete`.
