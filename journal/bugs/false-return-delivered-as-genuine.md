# False returns and refusals were delivered as verified

**Found by.** An independent model testing release 0.4.

**How it showed.** A second return, the return of a refused offer, and a third bank's claim under a pruned record index reached the feed and the inbox without an error.

**Cause.** The receiver compared only the terms of the original's write, and the feed reported an unread claim like a verified one.

**Fix.** `Client::read_originals` also checks that the original had settled, is no return and had no earlier return, and looks the key up if the record cannot be read. The feed's `original` has `is_verified` and `error`. Under rules 5 the ledger refuses the second return. [Decision](../decisions/payment-links.md).

**Test.** `processes/returns.rs`: `contradict_a_second_return_and_the_return_of_a_payment_that_has_not_settled`, `deliver_records_whose_originals_no_archive_has`; `ledger/links.rs`.
