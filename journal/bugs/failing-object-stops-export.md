# One failing object stopped every later export

Suspected by an independent model tester of the operator's tools, by reading, and then reproduced.

**How it showed.** If the read or write of one object failed, each export ended there, so no later segment was copied or pruned. `archive fetch` did the same.

**Cause.** Only a missing or damaged object counted as the failure of one segment.

**Fix.** Any error of a copy is recorded in `failed_segments`, and the command fails with the first cause after it has done the others. It still ends at once if `cluster-id` cannot be read either, since each segment would then cost a timeout.

**Cost.** One request per failure. A store that refuses only writes is offered every new segment at each pass.

**Tests.** `export_and_fetch_the_other_segments_if_one_object_fails`.
