# `receipt get` without an answer exited with 1

**Found by** an independent model tester of the clients' record. A script would take a saved transfer for one that does not exist.

**Cause.** Only the look-up of the id marked its errors as unknown outcomes, and not the query for the receipt.

**Fix.** A timeout, unavailable history and `throttled` exit with 3, also with `--record-index`.

**Test.** `report_a_receipt_without_an_answer_as_unknown`.
