# Staggered deadlines kept a document from settling

**Found by** an independent model tester of the file formats.

**Symptom.** Of 2,001 payments with deadlines 10 ms apart, all stayed `PDNG` in three attempts.

**Cause.** Every request expired at the document's next deadline, which was always nearer than a commit, and there was one retry.

**Fix.** Passes repeat while they make progress within the timeout. After a deadline has stopped one, the next postpones the
payments that are due within 250 ms, or up to 4 s if passes keep failing. Only the transfers that a pass sends set its deadline.

**Rejected.** One request for each near deadline, in order, takes a commit each and falls behind the deadlines.

**Cost.** A postponed payment is sent after the later ones of its document.

**Test.** `settle_a_document_with_staggered_deadlines`.
