# A new id index skipped archived ids after one pruned segment

- **Found by** an independent model tester of the SDK.
- **Symptom:** With only records of 20 days ago pruned, a new machine paid an id of 9 days ago again.
- **Cause:** At any lacking record the rebuild jumped to the start of the last seven days.
- **Fix:** It probes each following segment and continues at the first that the archives hold. A binary search would skip segments between two gaps.
- **Cost:** One query per pruned segment, 32 at a time, and a rebuild that reads up to 100 million records more.
- **Test:** `read_the_archives_from_the_end_of_an_old_gap`.
- **Open:** An index whose last update is pruned and older than seven days is rebuilt, and loses the ids that only it has (`keep_the_ids_of_an_idle_index_that_the_archives_lack`). Nothing proves that it is from this history.
