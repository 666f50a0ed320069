# A restart verified only 122 small archived segments a second

**Found by** the simulator, at seed 20000280 of `view-reset`, as `LostDetails`.

**Symptom.** 40 s after their restart, two replicas had still not verified or refilled the payment details of about 85 segments each. Five others held them, so nothing was lost.

**Cause.** Details are checked only after their archived segment. The verifier charged each step 256 KiB of its 32 MB/s, whatever it had read.
That is 122 segments a second, and the archives had about 5,100 segments of four records. Release 0.4 has the same charge.

**Fix.** A step of the verifier is charged the bytes that it reads, and at least 16 KiB, like a step of the details stage.
The scrubber keeps the full charge, because it never ends and would otherwise open 16 times as many files a second.

**Test.** `verify_small_archived_segments_at_the_rate_of_a_refill_after_a_restart` timed out without the fix. The fix was not run on real processes.
