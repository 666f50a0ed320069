# The last certified state had no image, so no replica could fetch it

**Found by** the simulator, at seed 60 of the profile `view-reset`.

**Symptom.** After a lossless reset, three survivors replayed their WALs. The two emptied replicas asked for an image forever, and without them no newer checkpoint was certified.

**Cause.** Only the newest image waited to be written. A fast replay cut three, of which the last was of an uncertified checkpoint, and both images of the certified one were skipped. It takes two image intervals within the writing of one, so a small retention.

**Fix.** A skipped image stays in memory until a matched state no longer needs it, and is written if that state has none.

**Test.** `keep_promises_across_view_resets`, whose seed 60 failed without the fix.
