# A damaged segment that the operator had replaced stayed a gap

- **Found by** a developer's reading of the archive's verification, and reproduced in the state crate's tests.
- **Symptom.** The runbook replaces a damaged segment that no peer has by deleting it and running `archive fetch`. If both ended between two listings, which are 90 s apart at 1 TB, the segment stayed in `missing_segments`.
- **Cause.** A verdict of damage was dropped only by a listing without the file, a refill, the scrubber's next cycle or a restart.
- **Fix.** The damaged segments that no peer offers are verified again after a listing, at most every 10 s.
- **Rejected.** Comparing lengths misses a replacement of the same length.
- **Cost.** Those files are read repeatedly, at the rate of a refill at most, until they are replaced or deleted.
- **Test.** `accept_a_damaged_segment_that_is_replaced_between_two_listings`.
