# Calls wait over 5 s after a view reset with tiny segments

**Found by** seed 4,001,036 of `view-reset`: seven replicas, segments of 4 records, and syncs of up to 10 ms.

**How it shows.** All honest replicas are ready and commit empty blocks, with the alarm `checkpoint_stalled`.

**Cause.** The faults had left about 30 checkpoints without a certificate, so the run-ahead bound was reached. The next certificate needed a refilled replica.
That signs no checkpoint at or below its fence, so it first had to sync all segments up to the reset, at about 150 a second. The bound counts bytes, which with the default segment size are a few syncs.

**Not done.** Removing such draws from the profile would be an exemption. Counting segments in the run-ahead bound needs the number of records, which only execution knows.

**The wider cause is overload.** The profile draws the segment size regardless of the load. Of the seeds 6,000,000 to 6,005,999, 37 combine segments of 4 records, 200 to 300 of them a second, and syncs of up to 10 ms.
A segment takes one sync, and two more with details, so such disks cannot keep up. Nine of the 37 failed, none on safety. The other 5,963 were not run.

| Failure | Seeds |
|---|---|
| No answer within 5 s of the faults | 6,001,980, 6,002,381, 6,003,133 |
| A later call waits | 6,000,624, 6,003,710 |
| A replica transfers the state again and again | 6,003,087, 6,004,654, 6,004,673 |
| Two replicas have refilled only about 240 of their 515 and 839 archived segments when the check of the details ends after 40 s. With a longer timeout all details are complete after 129 s, and the seed passes | 6,003,385 |

**Tried and dropped.**

| Change | Result |
|---|---|
| Count the run-ahead from the reset's height instead of the stable checkpoint | The test passes, but seed 4,002,820 still fails: the load uses up the new allowance at once, and the backlog grows. It also doubles the bound on the WAL |
| Sync the directory once per call of `sync_details` instead of once per file | Nine of the 37 fail, partly other ones |
| Both | Eight fail |

**Fix.** Small segments [share their syncs and round trips](../decisions/segment-batches.md).

**Tests.** These were expected failures: `resume_within_5_s_after_a_view_reset_with_hundreds_of_uncertified_segments`,
`refill_a_disk_that_syncs_more_slowly_than_segments_are_sealed` and `refill_the_details_of_hundreds_of_archived_segments_within_40_s`.
