# Batched syncs stalled an archive that serves one sync at a time

**Found by** an independent model, on real processes. A regression of 8c2d963c.

**How it showed.** With syncs of 300 ms that do not overlap, 18 of 171 segments were archived after 130 s, with 35 warnings that the archive had stopped responding.

**Cause.** Each of up to 64 syncs started its timeout of 5 s at once. One timeout discarded the whole batch.

**Fix.** The timeout of a sync restarts when another returns, at most 64 times, so a hung one still times out. Renaming only the synced files would have kept the false warnings, and the failures of other calls.

The script then archived all 185 segments in 190 s, without a warning.

**Tests.** `time_out_no_sync_that_waits_behind_others_that_return`, and `time_out_a_hung_sync_although_others_keep_returning` for the bound.
