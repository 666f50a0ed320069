# `archive fetch` filled the volume of a running replica

**Found by** an independent model tester of the operator's tools, as a suspicion. It was then reproduced.

**Showed as.** With 4 MB free and 5.5 MB of pruned segments, the fetch wrote until `No space left on device`, and the replica exited at its next write.

**Cause.** The replica suspends its own refill while space is low. The command had no such check.

**Fix.** It stops with an error before a segment would leave less than `state.low_disk_bytes` free, and records what it has fetched. In the same run the replica then stayed ready.

**Cost.** A fetch into a volume with less than 2 GB free needs a lower `state.low_disk_bytes`. That reserve only gives the operator time: `disk_space` is raised, and the history still grows.

**Test.** `fetch_no_segment_into_the_space_that_the_replica_needs`.
