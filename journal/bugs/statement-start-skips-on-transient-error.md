# With one holder down, a refused statement named too late a start

**Found by** an independent model tester of the [search's timeout](statement-refusal-exceeds-timeout.md). That fix caused it.

**Showed as.** With uneven pruning and one replica down, the named start skipped 36,000 of 92,000 rows.

**Cause.** Any transient error ended the search, also the one that says that the holders do not answer.

**Fix.** Only the timeout ends it with a start. Other errors reach the caller. The timeout can fall between the replies to one query, which looks like silent holders, so that query must have had twice the time of the slowest earlier one.

**Test.** `name_no_start_while_a_holder_of_the_archive_is_down`, `name_a_start_if_the_timeout_falls_between_the_replies_to_a_query`.
