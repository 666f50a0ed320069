# Ordering and ISO 20022 markers made other files `too_old`

**Found by** an independent model tester of the [dates of CSV markers](csv-present-markers-expire-other-files.md).

**Symptom.** A bank submitted 5,000 rows, 800 status requests or one refused pacs.008, dated two hours earlier. One retention later, an unsent file that was dated one hour earlier was `too_old`.

**Cause.** The markers that order requests, and those of refusals, conflicts and repeats, had the present date. Their expiry raised the bank's horizon to it.

**Fix.** An ordering marker has the latest date among the writes of its request, and a request without a write has none.
The ISO 20022 markers are dated [like those of a CSV file](csv-late-markers-paid-twice.md): before the document's payments, or else as early as the ledger accepts.

**Rejected.** With only the message's date, a conflict in an expired message would get no marker, and so no `RJCT`.
A generated UUIDv7 under an earlier date would make the SDK consult the id index for the other ids of its process, so the id of an ordering marker is a hash.

**Cost.** Requests of only reads are not pipelined: one round trip for 4,092 reads. If all writes of a request have expired, so has its marker's date, and the requests behind it are sent again.
Submitting 50,000 expired rows again took 3.3, 2.2 and 2.9 s instead of 1.8, 2.0 and 2.2 s, in alternating runs of the dev profile on a loaded machine.

**Tests.** `pay_later_file_after_the_ordering_markers_of_writes_have_expired`, `pay_later_file_after_several_requests_of_reads`, `pay_later_file_after_the_markers_of_messages_have_expired`.
The calls in `crates/interchange/tests/execution.rs` now start with a write, so that they are still pipelined.
