# Without archives, `Client` paid an expired UUIDv7 again

**Found by** an independent model tester of the changes to the SDK and the id index.

**How it showed.** On a network with `archive = "discard"`, a new process sent an expired UUIDv7 under a later date, and it was paid. The previous SDK had answered `too_old`.

**Cause.** [The id index replaced the check of UUIDv7s](sdk-pays-redated-id-twice.md), but on such a network it skips the records that are gone.

**Fix.** The index records that it has skipped some. `Client` then looks up an unknown UUIDv7 under its own time, and unless the ledger answers that, sends it under
that time, so that the ledger refuses it. Cost, only on such networks: one more commit, and a UUIDv7 that was generated before the bank's horizon is `too_old`, as before.

**Test.** `pay_no_expired_uuid_v7_that_neither_archive_nor_index_has` in `crates/cli/tests/processes/exactly_once/redated_writes.rs`.
