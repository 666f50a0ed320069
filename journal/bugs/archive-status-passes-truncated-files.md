# `archive status` passed an archive of truncated files

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With 202 of 207 archived segments truncated to 0 bytes, `archive status` succeeded. The runbook then allows erasing the old disk.
- **Cause.** The status counted every file that could be opened. Only the scrubber read records, at three days per TB, and the status did not wait for it.
- **Fix.** A segment is unverified until the running process has hashed or written it. A second scrubber reads the unverified ones at the rate of a refill.
  The pass after each listing compares each length with the verified one. An unavailable archive loses all its verdicts, because another disk may be mounted next.
- **Sibling.** `can-stop` counted unread copies as holders of a segment that is being refilled. The status now has `verified_segments`, and only those count.
- **What failed.** The first fix took a file with fewer bytes than records for damaged. That passed every file that had lost only its end.
- **Rejected.** A stored list of lengths or verdicts: it would be copied with the files, and a copy can have the full length without the data.
  Treating an unverified segment as a gap in `can-stop`: a rolling patch would wait for hours, although a stop erases nothing.
- **On real processes.** With 223 segments cut to half their length, the status succeeded after 0.8 s with 216 still damaged. With the fix it succeeded after 4.3 s with none.
- **Cost.** Each start reads the whole archive once at 32 MB/s, which is nine hours per TB, and `archive status` fails until then. Readiness does not wait for it.
  While a replica has a gap or is not ready, `can-stop` waits until f+1 others have verified their copies. The effect on latency was not measured.
- **Limit.** Damage that arises after the verification and keeps the length is found by the scrubber, a read or an audit. A changed length is found after the next listing.
- **Tests.** `refill_a_file_without_its_end_before_the_archive_is_complete`, `refill_a_damaged_file_of_full_length_before_the_archive_is_complete`,
  `refill_a_file_that_loses_its_end_after_its_verification`, `refuse_while_too_few_others_hold_a_segment_that_is_being_refilled`.
