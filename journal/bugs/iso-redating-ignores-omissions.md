# An unchanged future-dated payment was paid twice by an index with omissions

- **Found by** an independent model tester of the SDK.
- **Symptom:** A network changed from `archive = "discard"` to `"keep"`. A gateway whose index had skipped the first payment settled the identical document again.
- **Cause:** Sending under the current date depended on the replicas' present policy, not on what the index had read. Unanswered status queries counted as "keep", too.
- **Fix:** It requires a successful update to the present and an index that has never skipped a record. A required range taken from a file of version 1 counts as skipped, since that format records no omissions.
- **Later:** The re-dating was [undone](iso-future-payment-too-old.md), and this fix went with it.
- **Test:** `redate_no_payment_after_the_index_has_skipped_records`.
