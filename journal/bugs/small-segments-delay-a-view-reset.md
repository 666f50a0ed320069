# Calls wait over 5 s after a view reset with tiny segments (open)

**Found by** seed 4,001,036 of `view-reset`: seven replicas, segments of 4 records, and syncs of up to 10 ms.

**How it shows.** All honest replicas are ready and commit empty blocks, with the alarm `checkpoint_stalled`.

**Cause.** The faults had left about 30 checkpoints without a certificate, so the run-ahead bound was reached. The next certificate needed a refilled replica.
That signs no checkpoint at or below its fence, so it first had to sync all segments up to the reset, at about 150 a second. The bound counts bytes, which with the default segment size are a few syncs.

**Not done.** Removing such draws from the profile would be an exemption. Counting segments in the run-ahead bound needs the number of records, which only execution knows.

**Test.** `resume_within_5_s_after_a_view_reset_with_hundreds_of_uncertified_segments` is expected to fail.
