# A look-up from an archive had the sequence of the write that it found

**Found** by reading, and reproduced on real processes.

**How it showed.** A read returns the sequence of the last write before it. A look-up of an expired id returned that of the id's own write, so a caller that orders its reads by it saw the ledger go back.

**Cause.** The SDK converted the ledger's `id_used` to an error without its sequence, and so had only that of the archived record.

**Fix.** `OutcomeUnknown::IdUsed` keeps the sequence. A pattern that names its fields needs `..`.

**Test.** `processes/exactly_once/redated_writes.rs`: `give_an_archived_lookup_the_sequence_of_the_last_write`. `pay_no_expired_id_of_a_protocol_client_after_restarts_and_refills` had required the wrong sequence, and now compares that of the stored write.
