# The end of a queued transfer caused a pacs.002

**Found by** an independent model tester, by reading.

**Symptom.** With the record of the queueing deleted, the inbox delivered a pacs.002 `ACSC` for its settlement and an `RJCT` for a cancellation. A receiver credits its customer after an `ACSC`.
By reading, a sender's exhausted share of the queries had the same effect, and a supervisor's inbox had a pacs.002 for every end of other banks.

**Cause.** Offers and queued transfers end with the same record, and an unread write counted as an offer.

**Fix.** The end itself proves an offer if it is a refusal or has details or a digest. It proves a queued transfer if it is a cancellation, or over 60 s before the expiry. Any other end is an entry with `error` and no `xml`.

**Not chosen.** A flag in the record, which clients of release 0.4 could not decode. Failing the page, which would let a sender or one lost segment stop the inbox.

**Cost.** An expired offer whose record cannot be read has that entry instead of its pacs.002.

**Tests.** `deliver_no_status_for_a_queued_transfer_whose_record_is_deleted`, `write_a_status_without_the_original_only_if_the_end_proves_an_offer`.
