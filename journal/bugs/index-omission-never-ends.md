# One omission in the id index refused unused ids for good

**Found by** an independent model tester of the clients, as a suspicion from reading.

**Showed as.** Once an index had skipped records, the SDK answered `too_old` to every unused UUIDv7 that was generated before the horizon and dated later, however long ago the skip was.
Indexes skip on networks without archives, and where a file of the previous release bridges a gap. Nothing was paid twice.

**Cause.** The index stored only that it had skipped, and not when.

**Fix.** It stores the block time of its last skip, in the same field. Only an id whose own time is at most seven days after that is treated as possibly used.
Clearing the flag after seven days was rejected: an idle bank's horizon stays, so a skipped id could be paid again after that.

**Cost.** None.

**Test.** `refuse_only_the_redated_ids_that_an_omission_may_hide`.
