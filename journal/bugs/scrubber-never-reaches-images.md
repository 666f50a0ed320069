# Under load the scrubber never reached the images and the roots

Found by an independent model tester of the state and its recovery, by reading.

**How it showed.** In a test whose history grows faster than it is scrubbed, a damaged `segment-roots` was not rewritten. By default that is any load above about 45,000 transfers/s.

**Cause.** The cursor left the segments only when it had reached the newest.

**Fix.** Each part of a cycle ends at the record count that was stored at its start. Bounding only the segments was not enough: the cursor then chased new images.

**Tests.** `reach_the_end_of_a_scrub_cycle_while_the_history_grows_faster`.
