# A statement page with an invalid token never got a response

**Found by** an independent model testing release 0.4.

**How it showed.** A token whose end was beyond the history made the handler follow a busy ledger for good.

**Cause.** The search for the next entry had no bound.

**Fix.** The first empty page checks the end against the record count. The search returns an empty page with `next_page` after half of the timeout.

**Test.** `refuse_a_statement_page_that_ends_beyond_the_history`.
